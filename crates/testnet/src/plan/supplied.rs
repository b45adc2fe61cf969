//! The plan for blocks that a chain has supplied.

use super::{
    PlannedBlock, Truth,
    blocks::{due, good_cap},
};
use crate::scenario::{Event, Kind, Scenario, Supplied};
use std::{collections::BTreeMap, time::Duration};

/// Each shard sends its own in the file's order, at the scenario's pace and until the scenario's end.
pub(super) fn plan(scenario: &Scenario) -> Vec<PlannedBlock> {
    let mut turns = BTreeMap::<u16, u32>::new();
    let planned = |&Supplied { block, truth, work, .. }| {
        let (shard, turn) = (block.shard, turns.entry(block.shard).or_default());
        let due = loop {
            let due = due(scenario, shard, *turn);
            *turn += 1;
            if due >= scenario.duration {
                return None;
            } else if scenario.is_producing(shard, due) {
                break due;
            }
        };
        let work = work.map_or_else(|| usual_work(scenario, truth), |it| it.0);
        let spoiled_by = scenario.events.iter().position(|it| it.covers(due) && backs(it, truth));
        Some(PlannedBlock { shard, slot: block.slot, due, truth, work, spoiled_by })
    };
    let mut blocks = Vec::from_iter(scenario.supplied.iter().filter_map(planned));
    blocks.sort_by_key(|block| (block.slot, block.shard));
    blocks
}

pub(super) fn parents(scenario: &Scenario) -> BTreeMap<(u16, u32), u32> {
    let link =
        |Supplied { block, .. }: &Supplied| Some(((block.shard, block.slot), block.parent?.slot));
    scenario.supplied.iter().filter_map(link).collect()
}

/// A time for which the audit demands the verdict that the label calls for.
fn usual_work(scenario: &Scenario, truth: Truth) -> Duration {
    match truth {
        Truth::Slow => Duration::from_micros(scenario.rules.overrun_us * 4 / 3),
        Truth::Good | Truth::Invalid => scenario.traffic.work.min(good_cap(scenario)),
    }
}

/// Such an event makes no blocks here. Its liars vouch for the chain's own bad ones.
fn backs(event: &Event, truth: Truth) -> bool {
    matches!(
        (event.kind, truth),
        (Kind::SlowBlocks { .. }, Truth::Slow) | (Kind::InvalidBlocks { .. }, Truth::Invalid)
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::Plan;
    use lattice_protocol::{Block, Content, Manifest};
    use std::fs;

    fn plan_of(lines: &[(u16, u32, &str)]) -> Result<Plan, String> {
        let text = "duration = '3s'\nnetwork = { validators = 10, shards = 2, slot = '1s', backers = 2, checkers = 2 }\n\
                    [[event]]\nkind = 'invalid-blocks'\nat = '2s'\nper_minute = 600";
        let (mut scenario, zeros) = (Scenario::parse(text).unwrap(), "0".repeat(64));
        let line = |&(shard, slot, truth): &(u16, u32, &str)| {
            let block = serde_json::json!({"shard": shard, "slot": slot, "units": 1, "salt": zeros, "result": zeros});
            format!("{}\n", serde_json::json!({"block": block, "truth": truth}))
        };
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, String::from_iter(lines.iter().map(line))).unwrap();
        scenario.supply(file.path()).map_err(|error| format!("{error:#}"))?;
        Ok(Plan::new(scenario))
    }

    #[test]
    fn blocks_go_in_the_files_order_and_only_a_matching_event_gives_one_liars() {
        let lines =
            [(0, 9, "invalid"), (1, 0, "good"), (0, 4, "slow"), (0, 7, "invalid"), (0, 8, "good")];
        let plan = plan_of(&lines).unwrap();
        let view =
            |it: &PlannedBlock| (it.slot, it.due.as_millis(), it.work.as_millis(), it.spoiled_by);
        let blocks = Vec::from_iter(plan.blocks_by_due_time().into_iter().map(view));
        assert_eq!(
            blocks,
            [
                (9, 0, 300, None),
                (0, 500, 300, None),
                (4, 1000, 4000, None),
                (7, 2000, 300, Some(0))
            ]
        );
        assert_eq!(plan.block(0, 7).map(|it| it.truth), Some(Truth::Invalid));
        assert!(plan.shortfall().unwrap().contains("only 4 of the 5"));
    }

    #[test]
    fn a_line_must_name_the_file_of_the_very_bytes_that_its_block_names() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("right"), "data").unwrap();
        fs::write(folder.path().join("wrong"), "atad").unwrap();
        let (salt, result) = <_>::default();
        let block = Block { shard: 0, slot: 1, units: 1, salt, result };
        let block = Manifest { data: Content::of(b"data"), ..block.into() };
        let supply = |data: Option<&str>| {
            let (file, mut scenario) = (folder.path().join("blocks"), Scenario::parse("").unwrap());
            let line = serde_json::json!({"block": block, "data": data, "truth": "good"});
            fs::write(&file, format!("{line}\n")).unwrap();
            scenario.supply(&file).map_err(|error| format!("{error:#}"))?;
            Ok::<_, String>(scenario.supplied.remove(0).data)
        };
        assert_eq!(supply(Some("right")), Ok(Some(folder.path().join("right"))));
        for (file, cause) in
            [(Some("wrong"), "not the data"), (Some("x"), "cannot read"), (None, "both")]
        {
            assert!(supply(file).unwrap_err().contains(cause), "{file:?}");
        }
    }

    #[test]
    fn a_file_that_cannot_be_run_is_refused_with_the_reason() {
        let refusal = |lines: &[_]| plan_of(lines).unwrap_err();
        assert!(refusal(&[]).ends_with("has no blocks"));
        assert!(refusal(&[(2, 0, "good")]).ends_with("only 2 shards"));
        assert!(refusal(&[(0, 1, "good"); 2]).ends_with("two blocks for shard 0, slot 1"));
        assert!(
            refusal(&[(0, 1, "good"), (0, 2, "fine")]).contains("line 2: unknown variant `fine`")
        );
    }
}
