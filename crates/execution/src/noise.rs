//! The filters that take interrupts out of a run's time. Interrupts are charged to whichever
//! thread they hit, so work that ran slower than the rest of its run was disturbed.

use std::time::Duration;

/// An overlong block is 4/3 of `overrun`, so a discount of a quarter would let it reach that.
pub(crate) const MOST_DISCOUNTED: f64 = 0.2;

/// Some work, in steps of equal cost, and its time.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Stretch {
    pub steps: u64,
    pub time: Duration,
}

impl Stretch {
    fn time_for(self, steps: u64) -> Duration {
        self.time.mul_f64(steps as f64 / self.steps as f64)
    }

    fn ns_per_step(&self) -> f64 {
        self.time.as_nanos() as f64 / self.steps as f64
    }
}

/// The time of `stretches` if none had run slower than the fastest `1/part` of their steps. The
/// very fastest is no guide: the clock sometimes reads zero.
fn capped(stretches: &mut [Stretch], part: u64) -> Duration {
    stretches.sort_by(|a, b| a.ns_per_step().total_cmp(&b.ns_per_step()));
    let (share, mut faster) = (stretches.iter().map(|each| each.steps).sum::<u64>() / part, 0);
    let calm = stretches.iter().find(|stretch| {
        faster += stretch.steps;
        faster > share
    });
    let cap = |each: &Stretch| calm.map_or(each.time, |calm| calm.time_for(each.steps));
    stretches.iter().map(|each| each.time.min(cap(each))).sum()
}

/// The time of a slice's chunks with the noise taken out.
pub(crate) fn without_noise(chunks: &mut [Stretch]) -> Duration {
    capped(chunks, 4)
}

/// Takes each slice's whole time and its calm stretch. Returns the part of their time that is left
/// at the speed of the fastest third of their steps.
pub(crate) fn calm_share(slices: impl Iterator<Item = (Duration, Stretch)>) -> f64 {
    let (times, mut calm): (Vec<_>, Vec<_>) = slices.filter(|(_, calm)| calm.steps > 0).unzip();
    match times.into_iter().sum() {
        Duration::ZERO => 1.0,
        time => capped(&mut calm, 3).div_duration_f64(time),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stretch((steps, us): (u64, u64)) -> Stretch {
        Stretch { steps, time: Duration::from_micros(us) }
    }

    #[test]
    fn a_slow_slice_is_noise_wherever_it_falls_and_a_false_fast_one_sets_no_speed() {
        let noise_us = |slices: &[(u64, u64)]| {
            let calm = calm_share(slices.iter().map(|&it| (stretch(it).time, stretch(it))));
            ((1.0 - calm) * slices.iter().map(|&(_, us)| us as f64).sum::<f64>()).round() as u64
        };
        let (calm, slow) = ((1000, 500), (1000, 1100));
        assert_eq!(noise_us(&[slow, calm, calm, calm]), 600);
        assert_eq!(noise_us(&[calm, slow, calm, slow]), 1200);
        assert_eq!(noise_us(&[calm, (1000, 0), calm, calm, (2, 0)]), 0);
        assert_eq!(noise_us(&[(0, 0)]), 0);
    }

    #[test]
    fn slow_chunks_are_noise_while_a_quarter_are_calm() {
        let us = Duration::from_micros;
        let chunks = |slow| (0..16).map(move |i| stretch((1, if i < slow { 900 } else { 10 })));
        assert_eq!(without_noise(&mut chunks(11).collect::<Vec<_>>()), us(160));
        assert_eq!(without_noise(&mut chunks(12).collect::<Vec<_>>()), us(40 + 12 * 900));
    }

    #[test]
    fn a_chunk_that_is_long_for_its_steps_is_noise_and_one_with_many_steps_is_not() {
        let mut chunks = [(1, 10), (40, 400), (2, 20), (8, 900), (16, 160)].map(stretch);
        assert_eq!(without_noise(&mut chunks), Duration::from_micros(670));
    }
}
