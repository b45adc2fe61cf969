//! A succession on disk answers as one in memory does, after any crash or damage.

use crate::repairs::{content, stale_blocks};
use lattice_protocol::{
    Anchor, Certificate, Change, ChangeError, Committee, ERA_VIEWS, Genesis, Handover, Header,
    Motion, Rules, Secret, Succession, Tenure,
};
use lattice_store::{DataFile, Disk, MemoryDisk, MemorySigningDisk, StoreError, StoredSuccession};
use std::sync::{Arc, LazyLock};

const ERAS: u16 = 12;

fn genesis(seed: u64) -> Arc<Committee> {
    let rules = Rules { validators: 4, shards: 1, backers: 1, checkers: 1, ..Rules::default() };
    Committee::new(Genesis::for_test(seed, rules, |seat| format!("a:{seat}"))).unwrap().into()
}

static WHOLE: LazyLock<Succession> = LazyLock::new(|| succession(ERAS));

fn succession(eras: u16) -> Succession {
    let mut whole = Succession::new(genesis(0));
    for era in 0..eras {
        let (validator, identity) = (era % 3, Secret::test_newcomer(0, era).identity());
        let rules =
            Rules { window_us: 9_000_000 + u64::from(era), ..whole.first().rules().clone() };
        let mut changes = match era % 2 {
            0 => vec![Change::Seat { validator, identity, address: format!("b:{era}") }],
            _ => vec![Change::Keys { validator, identity }, Change::Rules(rules)],
        };
        // So many that a save of five handovers reaches the index, and one of two does not.
        changes.extend(vec![Change::Address { validator: 3, address: "c:1".into() }; 55]);
        let (view, time_us) = (u64::from(era) * ERA_VIEWS + 1, 10 * u64::from(era + 1));
        let (header, (stakes, state)) =
            (Header { view, time_us, ..<_>::default() }, <_>::default());
        let certificate = Certificate { signers: <_>::default(), signature: <_>::default() };
        let handover =
            Handover { header, view, parent_view: 0, certificate, stakes, state, changes };
        whole.push_checked(handover).unwrap();
    }
    whole
}

fn open(disk: &Arc<MemoryDisk>) -> Result<StoredSuccession, StoreError> {
    StoredSuccession::open(WHOLE.first().clone(), disk.clone())
}

/// Adds the rest, five to a save, and tells `saved` of each.
fn complete(stored: &mut StoredSuccession, mut saved: impl FnMut(u64)) -> Result<(), StoreError> {
    while let Some(handovers) =
        WHOLE.handovers()[stored.current().era() as usize..].chunks(5).next()
    {
        handovers.iter().for_each(|handover| stored.push_checked(handover.clone()).unwrap());
        stored.save()?;
        saved(stored.current().era());
    }
    Ok(())
}

fn whole_disk() -> Arc<MemoryDisk> {
    let disk = Arc::new(MemoryDisk::new());
    complete(&mut open(&disk).unwrap(), drop).unwrap();
    disk
}

fn reuse(newcomer: u16) -> Motion {
    let identity = Secret::test_newcomer(0, newcomer).identity();
    Motion { validator: 3, serial: 0, changes: vec![Change::Keys { validator: 3, identity }] }
}

fn assert_whole(stored: &StoredSuccession) {
    assert_eq!(stored.current().genesis(), WHOLE.current().genesis());
    assert!(stored.handovers(0..99).map(Result::unwrap).eq(WHOLE.handovers().iter().cloned()));
    assert!((0..130).all(|us| stored.rules_at(us) == WHOLE.rules_at(us)));
    let keys = (0..=ERAS).map(|number| Secret::test_newcomer(0, number));
    for key in keys.chain([Secret::test_validator(0, 1)]).map(|secret| secret.signing_key()) {
        assert_eq!(stored.seat_of(&key), WHOLE.seat_of(&key));
    }
    for seat in 0..4 {
        let (handovers, tenures) = (stored.new_keys(seat, 99).unwrap(), WHOLE.tenures(seat));
        assert_eq!(Tenure::all(WHOLE.first().genesis(), seat, &handovers), tenures);
        let seated = tenures.iter().rfind(|tenure| tenure.is_new_operator).unwrap().after;
        assert_eq!(stored.seated_us(seat), seated.map(|header| header.time_us));
    }
}

#[test]
fn no_key_serves_twice_though_none_is_in_memory() {
    let disk = Arc::new(MemoryDisk::new());
    let mut stored = open(&disk).unwrap();
    WHOLE.handovers()[..5].iter().for_each(|each| stored.push_checked(each.clone()).unwrap());
    stored.save().unwrap();
    let early = stored.current().clone();
    complete(&mut stored, drop).unwrap();
    let late = open(&Arc::new(disk.crash(0))).unwrap().current().clone();
    let check = |committee: &Committee| [0, 5, ERAS].map(|key| committee.check_motion(&reuse(key)));
    let used = || Err(ChangeError::UsedKey(3));
    assert_eq!(check(&late), [used(), used(), Ok(())]);
    assert_eq!(check(&early), [used(), Ok(()), Ok(())], "an era knows of no later one");
}

#[test]
fn a_power_cut_or_a_failed_sync_at_any_operation_loses_nothing_that_was_saved_or_read() {
    for cut in 0..=2 * whole_disk().operations() {
        let (disk, mut promised) = (Arc::new(MemoryDisk::new()), 0);
        disk.fail_after(cut / 2);
        _ = open(&disk).and_then(|mut stored| complete(&mut stored, |era| promised = era));
        let disk = Arc::new(if cut % 2 == 0 { disk.copy() } else { disk.crash(cut) });
        let read = open(&disk).unwrap().current().era();
        let mut stored = open(&Arc::new(disk.crash(cut))).unwrap();
        assert!(stored.current().era() >= read && read >= promised, "cut {cut}");
        complete(&mut stored, drop).unwrap();
        assert_whole(&stored);
    }
}

fn errors_logged_by_opening(disk: MemoryDisk) -> String {
    let log = tempfile::NamedTempFile::new().unwrap();
    let errors = tracing_subscriber::fmt().with_max_level(tracing::Level::ERROR);
    let subscriber = errors.with_writer(log.reopen().unwrap()).finish();
    tracing::subscriber::with_default(subscriber, || open(&disk.into()).unwrap());
    std::fs::read_to_string(log).unwrap()
}

#[test]
fn no_kill_or_power_cut_is_logged_as_damage_but_rot_is() {
    for cut in 0..=whole_disk().operations() {
        let disk = Arc::new(MemoryDisk::new());
        disk.fail_after(cut);
        _ = open(&disk).and_then(|mut stored| complete(&mut stored, drop));
        for left in (0..4).map(|seed| disk.crash(4 * cut + seed)).chain([disk.copy()]) {
            assert_eq!(errors_logged_by_opening(left), "", "cut {cut}");
        }
    }
    let rotten = whole_disk().copy();
    rotten.write_at(DataFile::HandoverIndex, 4700, b"rot").unwrap();
    assert!(errors_logged_by_opening(rotten).contains("damaged"));
}

#[test]
fn damage_anywhere_is_found_and_leaves_a_true_start_that_can_be_added_to() {
    let whole = whole_disk();
    for offset in (0..whole.len(DataFile::Handovers).unwrap()).step_by(97) {
        let disk = Arc::new(whole.copy());
        disk.write_at(DataFile::Handovers, offset, b"rot").unwrap();
        let mut stored = open(&disk).unwrap();
        stored.scrub(stored.scrub(0));
        stored.repair().unwrap();
        assert!(stored.current().era() < ERAS.into(), "at {offset}");
        complete(&mut stored, drop).unwrap();
        assert_whole(&stored);
    }
}

#[test]
fn a_lost_or_garbled_index_is_rebuilt_and_admits_no_used_key_meanwhile() {
    let whole = whole_disk();
    let len = whole.len(DataFile::HandoverIndex).unwrap();
    for (offset, bytes) in (0..40).map(|page| (page * 4608, 4608)).chain([(0, len as usize)]) {
        let disk = Arc::new(whole.copy());
        disk.write_at(DataFile::HandoverIndex, offset, &vec![0xa5; bytes]).unwrap();
        let mut stored = open(&disk).unwrap();
        assert!(stored.current().check_motion(&reuse(1)).is_err());
        _ = (stored.scrub(0), stored.new_keys(0, 1));
        stored.repair().unwrap();
        assert_whole(&stored);
    }
}

#[test]
fn a_lone_handover_costs_one_write_and_one_sync() {
    let disk = Arc::new(MemoryDisk::new());
    let mut stored = open(&disk).unwrap();
    stored.push_checked(WHOLE.handovers()[0].clone()).unwrap();
    stored.save().unwrap();
    assert_eq!(disk.operations(), 2);
}

#[test]
fn another_network_s_handovers_are_not_taken() {
    assert_eq!(StoredSuccession::open(genesis(1), whole_disk()).unwrap().current().era(), 0);
}

#[test]
fn a_lost_write_to_the_index_hides_no_handover_and_no_key() {
    let (sound, long, mut versions) = (Arc::new(MemoryDisk::new()), succession(30), Vec::new());
    let mut stored = open(&sound).unwrap();
    for handovers in long.handovers().chunks(5) {
        handovers.iter().for_each(|handover| stored.push_checked(handover.clone()).unwrap());
        stored.save().unwrap();
        versions.push(content(&sound, DataFile::HandoverIndex));
    }
    let blocks = [2, 4].map(|old| stale_blocks(&versions[old], &versions[5])).concat();
    assert!(blocks.len() > 20);
    for (offset, stale) in blocks {
        let disk = Arc::new(sound.copy());
        disk.write_at(DataFile::HandoverIndex, offset, &stale).unwrap();
        let stored = open(&disk).unwrap();
        assert!(stored.handovers(0..99).map(Result::unwrap).eq(long.handovers().iter().cloned()));
        for key in (0..30).map(|number| Secret::test_newcomer(0, number).signing_key()) {
            assert_eq!(stored.seat_of(&key), long.seat_of(&key), "at {offset}");
        }
    }
}

/// A node's committee and its API keep such clones until the era ends.
#[test]
fn an_earlier_clone_is_whole_again_once_damaged_handovers_are_fetched() {
    let (disk, long) = (Arc::new(MemoryDisk::new()), succession(10));
    let mut stored = open(&disk).unwrap();
    let add_the_rest = |stored: &mut StoredSuccession| {
        let rest = &long.handovers()[stored.current().era() as usize..];
        rest.iter().for_each(|handover| stored.push_checked(handover.clone()).unwrap());
        stored.save().unwrap();
    };
    add_the_rest(&mut stored);
    let clone = stored.clone();
    let len = disk.len(DataFile::Handovers).unwrap();
    disk.write_at(DataFile::Handovers, len - 3, b"rot").unwrap();
    assert!(clone.handovers(9..10).all(|read| read.is_err()) && stored.repair().unwrap());
    add_the_rest(&mut stored);
    assert!(clone.handovers(0..99).map(Result::unwrap).eq(long.handovers().iter().cloned()));
    assert_eq!(clone.current().check_motion(&reuse(ERAS)), Ok(()));
}

/// Or the node would take a true motion for a forgery, and shun whoever sent it.
#[test]
fn a_new_key_passes_while_the_index_awaits_its_repair() {
    let (disk, long) = (Arc::new(MemoryDisk::new()), succession(5));
    let mut stored = open(&disk).unwrap();
    long.handovers().iter().for_each(|handover| stored.push_checked(handover.clone()).unwrap());
    stored.save().unwrap();
    let stored = open(&disk).unwrap();
    disk.set_len(DataFile::HandoverIndex, 0).unwrap();
    let check = |key| stored.current().check_motion(&reuse(key));
    assert_eq!([check(4), check(5)], [Err(ChangeError::UsedKey(3)), Ok(())]);
    assert!(stored.clone().repair().unwrap());
}

fn disk_with_two_unlisted() -> (Arc<MemoryDisk>, StoredSuccession) {
    let disk = Arc::new(MemoryDisk::new());
    let mut stored = open(&disk).unwrap();
    WHOLE.handovers()[..2].iter().for_each(|it| stored.push_checked(it.clone()).unwrap());
    stored.save().unwrap();
    (disk, stored)
}

#[test]
fn a_handover_that_the_index_lacks_is_scrubbed_and_written_again_from_memory() {
    for is_first in [true, false] {
        let (disk, mut stored) = disk_with_two_unlisted();
        let offset = if is_first { 40 } else { disk.len(DataFile::Handovers).unwrap() - 40 };
        disk.write_at(DataFile::Handovers, offset, b"rot").unwrap();
        stored.scrub(0);
        assert!(stored.repair().unwrap(), "the damage went unseen");
        assert_eq!([stored.current().era(), open(&disk).unwrap().current().era()], [2, 2]);
        stored.scrub(0);
        assert!(!stored.repair().unwrap());
    }
}

#[test]
fn sound_handovers_behind_a_damaged_one_count_once_that_is_fetched() {
    let (disk, _) = disk_with_two_unlisted();
    disk.write_at(DataFile::Handovers, 40, b"rot").unwrap();
    let mut stored = open(&disk).unwrap();
    stored.push_checked(WHOLE.handovers()[0].clone()).unwrap();
    stored.save().unwrap();
    assert_eq!(stored.current().era(), 2);
}

#[test]
fn handovers_past_an_anchor_are_not_followed_and_stay_until_others_take_their_place() {
    let (disk, kept) = (whole_disk(), 7);
    let Handover { header, view, parent_view, certificate, .. } =
        WHOLE.handovers()[kept - 1].clone();
    let finality = lattice_protocol::Finality { header, parent_view, certificate };
    let anchors = vec![Anchor { view, ..Anchor::at(finality, [0; 32]) }];
    let continued = Genesis { anchors, ..WHOLE.first().genesis().clone() };
    let continued = Arc::new(Committee::new(continued).unwrap());
    let reopen = || StoredSuccession::open(continued.clone(), disk.clone()).unwrap();
    let known = reopen().known();
    assert_eq!((known.committee.era(), known.is_cut_short), (kept as u64, false));
    assert_whole(&open(&disk).unwrap());

    let (mut stored, mut rival) = (reopen(), WHOLE.handovers()[kept].clone());
    *rival.changes.last_mut().unwrap() = Change::Address { validator: 3, address: "d:1".into() };
    stored.push_checked(rival).unwrap();
    stored.save().unwrap();
    let known = reopen().known();
    assert_eq!((known.committee.era(), known.is_cut_short), (kept as u64 + 1, false));
    assert_eq!(known.committee.addresses(3).last(), Some("d:1"));
}

#[test]
fn a_newcomers_folder_needs_no_owner_if_its_first_handover_came_after_an_anchor() {
    let first = WHOLE.handovers()[0].clone();
    let (header, certificate) = (Header { view: 0, ..first.header }, first.certificate.clone());
    let anchor =
        Anchor::at(lattice_protocol::Finality { header, parent_view: 0, certificate }, [0; 32]);
    let continued = Genesis { anchors: vec![anchor], ..WHOLE.first().genesis().clone() };
    let (continued, folder) =
        (Arc::new(Committee::new(continued).unwrap()), tempfile::tempdir().unwrap());
    let disk = Arc::new(lattice_store::FolderDisk::open(folder.path()).unwrap());
    let mut stored = StoredSuccession::open(continued.clone(), disk).unwrap();
    stored.push_checked(first).unwrap();
    stored.save().unwrap();
    let view = Arc::new(lattice_store::FolderView::open(folder.path()).unwrap());
    assert!(!view.ownership(&continued).unwrap().is_unclaimed);
    assert!(view.ownership(WHOLE.first()).unwrap().is_unclaimed);
}

fn open_both(disk: &Arc<MemoryDisk>, record: &MemorySigningDisk) -> StoredSuccession {
    StoredSuccession::open_with_copy(WHOLE.first().clone(), disk.clone(), record).unwrap()
}

/// With what a power cut leaves of the copy.
fn assert_the_copy_is_whole(record: &MemorySigningDisk) {
    let mut survivor = MemorySigningDisk::default();
    survivor.handovers = record.handovers.crash(0).into();
    let new_folder = Arc::default();
    assert_whole(&open_both(&new_folder, &survivor));
    assert_whole(&open(&new_folder).unwrap());
}

#[test]
fn the_record_keeps_every_handover_that_is_saved_or_that_an_earlier_release_left() {
    let record = MemorySigningDisk::default();
    complete(&mut open_both(&Arc::default(), &record), drop).unwrap();
    assert_the_copy_is_whole(&record);

    let upgraded = MemorySigningDisk::default();
    assert_whole(&open_both(&whole_disk(), &upgraded));
    assert_the_copy_is_whole(&upgraded);
}

#[test]
fn the_two_files_mend_each_other_wherever_each_is_damaged() {
    let len = whole_disk().len(DataFile::Handovers).unwrap();
    let places = [40, len / 2 + 40, len - 40];
    for (own, copied) in places.into_iter().flat_map(|own| places.map(|copied| (own, copied))) {
        let (disk, record) = (whole_disk(), MemorySigningDisk::default());
        drop(open_both(&disk, &record));
        disk.write_at(DataFile::Handovers, own, b"rot").unwrap();
        if own != copied {
            record.handovers.write_at(DataFile::Handovers, copied, b"rot").unwrap();
        }
        let mut stored = open_both(&disk, &record);
        (0..2).fold(0, |from, _| stored.scrub(from));
        stored.repair().unwrap();
        assert_whole(&stored);
        assert_the_copy_is_whole(&record);
    }
}

#[test]
fn a_copy_is_read_on_past_a_folder_whose_certificates_have_other_lengths() {
    let record = MemorySigningDisk::default();
    drop(open_both(&whole_disk(), &record));
    let disk = Arc::default();
    let mut other = open(&disk).unwrap();
    for mut handover in WHOLE.handovers()[..6].iter().cloned() {
        handover.certificate.signers = [3].into_iter().collect();
        other.push_checked(handover).unwrap();
    }
    other.save().unwrap();
    drop(other);
    assert_eq!(open_both(&disk, &record).current().era(), u64::from(ERAS));
    assert_eq!(open_both(&Arc::default(), &record).current().era(), u64::from(ERAS));
}

#[test]
fn an_address_that_is_mended_in_the_genesis_file_is_tried_although_the_index_has_the_old_one() {
    let mut mended = WHOLE.first().genesis().clone();
    mended.validators[0].address = "mended:1".into();
    let stored = StoredSuccession::open(Committee::new(mended).unwrap().into(), whole_disk());
    assert!(stored.unwrap().current().addresses_to_try(0).any(|it| it == "mended:1"));
}
