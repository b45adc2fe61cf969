# Review of the fault simulation's changes

Date: 2027-01-08 · Kind: review · Crate: faultsim · Status: stands

The reviewer was a model that wrote none of the change. It read `crates/faultsim`'s checks, endings and tests, the moved tests and the two CI checks, from 37eef3b to fcbfff2.
It ran nothing for this review, and did not read the draws in `plan/disasters.rs`.

## Changed tests and checks

| Change | Judgement |
|---|---|
| `dormant.rs`, `left_out.rs`, `restored.rs` and `rivals.rs` become stories | As strict, but for the rows below, and now under all the checks. Old and new were compared by text for all but `left_out.rs`, which was compared by name |
| A witness that has lost its handovers and its record | **Looser by design, and a loss.** 0.4.0 passed this by its journal. It is now a known issue that forks, and the same case with a rotated key is gone |
| A quorum that goes back to one moment | By design: the limit of P2. Only the plan puts a run there, and a test shows that no older seed is excused |
| A restart of all may stand still for 39.5 s, where it had 17 s | By design: the 30 s hold. Beside the hold it has 9.5 s |
| A restored or wiped quorum ends as `Continued` | By design, and stricter: it may lose no verdict that a machine holds |
| Guarded reports may conflict | By design. Each must lie in a band that the log has shown, and readings may not conflict |
| Four known issues of lateness or wiping become ordinary tests | Stricter. Their plans are unchanged |
| Three more planted bugs, and 128 more seeds | Stricter |

## To mend

| | Where | What |
|---|---|---|
| 1 | `world/deadlines.rs`, `WATCHED_FOR` | **Looser without need.** A network that must wait is watched for 30 s, which is now the length of the hold. A quorum that starts at the healing and wrongly goes on would show that after 33 s, but its witnesses are recalled first |
| 2 | `checks/reach.rs` | It demands `f + 1` holders, where G8 and a leaver's message promise `q`. Two novices among four seats would pass. No planted bug tests either check |
| 3 | `world/histories.rs`, `give_up` | The anchor is compared only with what its own holder shows, and the holder is chosen by the anchors. A machine whose anchor is too low is never asked. A copy that fails to start passes too |
| 4 | `world.rs`, `is_excused` | Past the limit, any shunning is excused, also between two honest members of the same history |
| 5 | `docs/testing.md` | It says that what nodes say of themselves never excuses a wait. `have_too_many_strayed` reads `Wait::Strayed`, though only of disks that the plan put back |
