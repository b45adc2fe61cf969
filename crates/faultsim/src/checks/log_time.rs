//! Log time forgives an outage, and no other step counts much more than really passed.

use crate::Millis;
use anyhow::{Result, ensure};
use std::ops::RangeInclusive;

/// What an outage may take from a dispute's window, where nothing else is slow: 3 s, and the
/// allowance for brisk links and a failed term or two.
const OUTAGE_STEP_US: RangeInclusive<u64> = 3_000_000..=3_500_000;
/// The most that any other step may make up of what earlier ones left out.
const CATCH_UP_US: u64 = 900_000;
/// From a batch's making to its first vote, where nothing is slow.
const FIRST_VOTE: Millis = 50;

pub struct Step {
    pub height: u64,
    pub counts_us: u64,
    /// When its parent got its first vote.
    pub from: Millis,
    pub to: Millis,
}

pub fn check_steps(steps: &[Step], outage_end: Millis) -> Result<()> {
    let mut has_counted_outage = false;
    for &Step { height, counts_us, from, to } in steps {
        // Clocks are up to a hundredth off.
        let passed_us = (to + FIRST_VOTE - from) * 1010;
        let most_us = if from < outage_end && outage_end <= to {
            has_counted_outage = OUTAGE_STEP_US.contains(&counts_us);
            *OUTAGE_STEP_US.end()
        } else if (outage_end..=outage_end + FIRST_VOTE).contains(&from) && !has_counted_outage {
            // The parent was made before the outage, and this leader saw it either before or after.
            passed_us.max(*OUTAGE_STEP_US.end())
        } else {
            passed_us + CATCH_UP_US
        };
        ensure!(
            counts_us <= most_us,
            "log time: height {height} counts {counts_us} µs from {from} to {to} ms"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step is what it counts and its first vote, in ms. The outage ends at 60 s.
    fn passes(steps: &[(u64, Millis)]) -> bool {
        let mut from = 10_000;
        let step = |(&(counts_ms, to), height): (&(u64, Millis), u64)| Step {
            height,
            counts_us: counts_ms * 1000,
            from: std::mem::replace(&mut from, to),
            to,
        };
        check_steps(&Vec::from_iter(steps.iter().zip(1..).map(step)), 60_000).is_ok()
    }

    #[test]
    fn a_step_across_the_outage_counts_little_of_it() {
        assert!(passes(&[(3500, 64_000)]));
        assert!(!passes(&[(3501, 64_000)]));
    }

    #[test]
    fn the_outage_counts_in_only_one_of_the_two_steps_that_meet_at_its_end() {
        assert!(passes(&[(3000, 60_002), (400, 60_400)]));
        assert!(passes(&[(300, 60_002), (3000, 60_400)]));
        assert!(!passes(&[(3000, 60_002), (3000, 60_400)]));
    }

    #[test]
    fn a_slow_height_just_after_the_outage_counts_what_it_took_and_no_more() {
        assert!(passes(&[(300, 60_002), (3825, 63_777)]));
        assert!(!passes(&[(300, 60_002), (3900, 63_777)]));
    }
}
