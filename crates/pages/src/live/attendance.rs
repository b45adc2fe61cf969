//! The line that says how many validators are up.

use lattice_api::Attendance;
use lattice_protocol::Rules;
use maud::{Markup, html};

/// Validators can all answer while nothing becomes final, so only a node without warnings shows green.
pub fn status_line(rules: &Rules, attendance: Option<&Attendance>, has_warnings: bool) -> Markup {
    let (all, needed) = (usize::from(rules.validators), rules.quorum());
    let (down, unchecked) =
        attendance.map_or((0, all - 1), |roll| (roll.unreached.len(), roll.unchecked.len()));
    let up = all - down - unchecked;
    let (mood, meaning) = match (all - down).checked_sub(needed) {
        None => ("bad", "Too few answer this node for anything to become final.".into()),
        Some(_) if unchecked > 0 => ("", format!("Still asking {unchecked}.")),
        Some(0) => ("bad", "One more loss would stop the network.".into()),
        // The same share as in the alert `LatticeQuorumAtRisk`.
        Some(spare) if down > 3 * spare => ("warn", format!("Only {spare} to spare.")),
        Some(_) if has_warnings => ("warn", "Enough answer, but see the warnings above.".into()),
        Some(spare) => ("good", format!("{spare} to spare.")),
    };
    html! {
        p #up class={"status " (mood)} {
            b { @if unchecked > 0 { "At least " } (up) " of " (all) " up, " (needed) " needed." }
            " " (meaning)
            @if down > 0 { " " a href="/validators" { "See who is down." } }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn line(down: u16, unchecked: u16) -> String {
        let (unreached, unchecked) = ((0..down).collect(), (down..down + unchecked).collect());
        status_line(&Rules::default(), Some(&Attendance { unreached, unchecked }), false)
            .into_string()
    }

    #[test]
    fn the_line_claims_only_what_is_known_and_warns_before_the_quorum_goes() {
        for (down, unchecked, said) in [
            (0, 0, r#"good"><b>900 of 900 up, 600 needed.</b> 300 to spare"#),
            (226, 0, r#"warn"><b>674 of 900 up, 600 needed.</b> Only 74"#),
            (300, 0, r#"bad"><b>600 of 900 up, 600 needed.</b> One more loss"#),
            (10, 500, "At least 390 of 900 up, 600 needed.</b> Still asking 500"),
            (301, 9, r#"bad"><b>At least 590 of 900 up, 600 needed.</b> Too few"#),
        ] {
            assert!(line(down, unchecked).contains(said), "{}", line(down, unchecked));
        }
    }

    #[test]
    fn a_full_roll_call_is_not_green_beside_a_warning() {
        let line = status_line(&Rules::default(), Some(&Attendance::default()), true).into_string();
        assert!(line.contains(r#"warn"><b>900 of 900 up"#) && !line.contains("spare"), "{line}");
    }
}
