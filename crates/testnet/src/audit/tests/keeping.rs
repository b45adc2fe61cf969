//! P8, on downloads that are planted in a run's records.

use super::*;
use crate::records::{Download, Got};

fn broken_by(got: Got, after_s: f64, doctor: fn(&mut Plan)) -> Vec<Promise> {
    let mut records = SMALL.clone();
    let block = &records.blocks[0];
    let (shard, slot, at_s) = (block.shard, block.slot, block.submitted_s + after_s);
    let download = Download { shard, slot, part: "data".into(), validator: 0, at_s, got };
    records.measurements.downloads.push(download);
    doctor(&mut records.plan);
    Audit::of(&records).broken().into_iter().filter(|&it| it == P8).collect()
}

fn refused() -> Got {
    Got::Nothing("no validator gave them".into())
}

#[test]
fn bytes_must_be_served_for_their_time_and_other_bytes_never() {
    assert_eq!(broken_by(Got::Its, 100.0, |_| ()), []);
    assert_eq!(broken_by(refused(), 100.0, |_| ()), [P8]);
    assert_eq!(broken_by(refused(), 3601.0, |_| ()), []);
    assert_eq!(broken_by(Got::Others, 3601.0, |_| ()), [P8]);
}

#[test]
fn the_loss_of_over_a_third_of_the_disks_excuses_no_wrong_bytes() {
    let wipe_all = |plan: &mut Plan| everyone_does(plan, Kind::Crash { disk: Disk::Empty });
    assert_eq!(broken_by(refused(), 100.0, wipe_all), []);
    assert_eq!(broken_by(Got::Others, 100.0, wipe_all), [P8]);
}
