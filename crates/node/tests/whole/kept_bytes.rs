//! P8 on real folders: what a node owes follows from the log, and is fetched until it is there.

use crate::{
    cluster::{Cluster, Machine, pass},
    volume::Volume,
};
use lattice_carrier::{Key, Purpose};
use lattice_protocol::*;
use lattice_store::Part;
use std::{fs, ops::Range, sync::Arc, sync::atomic::Ordering::Relaxed, time::Duration};
use tokio::time::timeout;

/// Of a slot's block. Slot 0 stands for the code that all of them name.
fn bytes(slot: u32) -> Vec<u8> {
    slot.to_be_bytes().repeat(500)
}

fn part(slot: u32) -> Part {
    (0, Content::of(&bytes(slot)).unwrap())
}

impl Cluster {
    /// Its lanes fetch nothing, so a block's only holders are those that a test names.
    async fn on_volumes(validators: u16, kept_s: u32) -> Self {
        let rules = Rules { validators, shards: 1, backers: 1, checkers: 1, ..Rules::default() };
        let mut cluster = Self::stopped(rules);
        let data = Some(DataRules { kept_s, ..DataRules::default() });
        let genesis = Genesis { data, ..cluster.committee.genesis().clone() };
        cluster.committee = Committee::new(genesis).unwrap().into();
        for node in 0..validators.into() {
            (cluster.machines[node].vouches, cluster.machines[node].volume) =
                (true, Some(Volume::new()));
            cluster.start(node, None);
        }
        pass(40).await;
        cluster
    }

    fn volume(&self, node: usize) -> &Arc<Volume> {
        self.machines[node].volume.as_ref().unwrap()
    }

    async fn accept(&self, slots: Range<u32>, holders: Range<usize>) {
        for slot in slots.clone() {
            for (node, slot) in holders.clone().flat_map(|node| [(node, 0), (node, slot)]) {
                if self.volume(node).file_of(&part(slot)).is_none() {
                    self.node(node)
                        .archive()
                        .blocks()
                        .write(&part(slot), &bytes(slot).into())
                        .unwrap();
                }
            }
            let (salt, result) = <_>::default();
            let (data, code) = (Some(part(slot).1), Some(part(0).1));
            let block = Block { shard: 0, slot, units: 1, salt, result }.into();
            let block = Manifest { data, code, ..block };
            let signed = Secret::test_producer(0, 0).sign(self.committee.id(), block);
            self.node(0).submit(Entry::Block(signed)).await.unwrap();
        }
        pass(10).await;
        let decision = |slot| Some(self.node(0).archive().find(0, slot).unwrap()?.decision);
        assert!(slots.map(decision).all(|it| it == Some(Decision::Accept)));
    }

    fn holds(&self, node: usize, slots: Range<u32>) -> usize {
        slots.filter(|&it| self.volume(node).bytes_of(&part(it)) == Some(bytes(it))).count()
    }

    async fn serves(&self, node: usize, slot: u32) -> bool {
        let key = Key { shard: 0, content: part(slot).1 };
        let fetch = self.node(node).carrier().fetch(key, Purpose::Client);
        timeout(Duration::from_secs(10), fetch).await == Ok(Some(bytes(slot).into()))
    }

    fn wipe(&mut self, node: usize) {
        self.kill(node);
        (self.machines[node].disk, self.machines[node].volume) =
            (<_>::default(), Some(Volume::new()));
    }

    fn restart_one(&mut self, node: usize) {
        self.kill(node);
        self.start(node, None);
    }

    /// A folder in a file's place can be neither read, replaced nor deleted.
    fn jam(&self, node: usize, slot: u32) -> impl FnOnce() + use<> {
        let file = self.volume(node).file_of(&part(slot)).unwrap();
        fs::remove_file(&file).and_then(|()| fs::create_dir(&file)).unwrap();
        move || fs::remove_dir(&file).and_then(|()| fs::write(&file, bytes(slot))).unwrap()
    }
}

#[tokio::test(start_paused = true)]
async fn reads_that_fail_for_a_while_on_every_holder_lose_nothing() {
    let cluster = Cluster::on_volumes(4, 3600).await;
    cluster.accept(1..2, 0..4).await;
    pass(40).await;
    let jams = [0, 1, 2, 3].map(|node| cluster.jam(node, 1));
    assert!(!cluster.serves(0, 1).await);
    jams.into_iter().for_each(|end| end());
    assert!(cluster.serves(0, 1).await);
    pass(35).await;
    assert!((0..4).all(|node| cluster.node(node).arrears().files == 0));
    assert!((0..4).all(|node| cluster.node(node).archive().damage_found() == 0));
}

#[tokio::test(start_paused = true)]
async fn damage_that_no_one_reads_is_found_and_mended() {
    let mut cluster = Cluster::on_volumes(4, 3600).await;
    cluster.accept(1..3, 0..4).await;
    for node in 0..4 {
        let file = |slot| cluster.volume(node).file_of(&part(slot)).unwrap();
        fs::write(file(0), bytes(9)).and_then(|()| fs::remove_file(file(1))).unwrap();
        pass(30).await;
        assert_eq!(cluster.holds(node, 0..3), 3);
        assert_eq!(cluster.node(node).archive().damage_found(), 2);
    }
    cluster.kill(3);
    fs::remove_file(cluster.volume(3).file_of(&part(2)).unwrap()).unwrap();
    cluster.start(3, None);
    pass(40).await;
    assert_eq!(cluster.holds(3, 0..3), 3);
}

#[tokio::test(start_paused = true)]
async fn a_node_without_room_fetches_nothing_until_it_has_some() {
    let mut cluster = Cluster::on_volumes(4, 3600).await;
    cluster.kill(3);
    cluster.accept(1..6, 0..3).await;
    cluster.volume(3).is_full.store(true, Relaxed);
    cluster.start(3, None);
    pass(100).await;
    assert_eq!(cluster.node(3).carrier().figures().bytes_received, 0);
    let arrears = cluster.node(3).arrears();
    assert_eq!((arrears.files, arrears.is_refilling), (6, false));
    cluster.volume(3).is_full.store(false, Relaxed);
    pass(35).await;
    assert_eq!((cluster.holds(3, 0..6), cluster.node(3).arrears().files), (6, 0));
}

#[tokio::test(start_paused = true)]
async fn a_file_that_cannot_be_deleted_is_named_and_keeps_no_other() {
    let cluster = Cluster::on_volumes(4, 20).await;
    cluster.accept(1..2, 0..4).await;
    let end = cluster.jam(0, 0);
    cluster.accept(2..6, 0..4).await;
    pass(90).await;
    assert_eq!(cluster.holds(0, 1..6), 0);
    let fault = cluster.node(0).arrears().fault.unwrap();
    assert!(fault.contains("cannot be deleted") && fault.contains(&part(0).1.root.to_string()));
    end();
    pass(70).await;
    assert_eq!((cluster.holds(0, 0..1), cluster.node(0).arrears().fault), (0, None));
}

#[tokio::test(start_paused = true)]
async fn the_files_of_release_0_7_0_stay_for_as_long_as_this_log_says() {
    let mut cluster = Cluster::on_volumes(4, 3600).await;
    cluster.accept(1..2, 0..4).await;
    cluster.kill(3);
    let volume = cluster.volume(3).clone();
    let name = |slot, until_s| format!("0-2000-{}-{until_s}", part(slot).1.root);
    fs::rename(volume.file_of(&part(1)).unwrap(), volume.folder().join(name(1, 0))).unwrap();
    // A network that was reset has left this one.
    fs::write(volume.folder().join(name(7, 9_000_000)), bytes(7)).unwrap();
    cluster.start(3, None);
    pass(110).await;
    assert_eq!(cluster.holds(3, 7..8), 0);
    assert!(volume.folder().join(name(1, 0)).exists() && cluster.serves(3, 1).await);
}

#[tokio::test(start_paused = true)]
async fn a_wiped_or_restored_node_is_refilling_until_its_files_have_come_or_all_peers_lack_them() {
    let mut cluster = Cluster::on_volumes(4, 3600).await;
    let backup = Arc::new(cluster.machines[3].disk.copy());
    cluster.accept(1..2, 0..4).await;
    for is_restored in [false, true] {
        let ends = [0, 1, 2].map(|node| cluster.jam(node, 1));
        pass(5).await;
        cluster.wipe(3);
        if is_restored {
            cluster.machines[3].disk = backup.clone();
            fs::create_dir(cluster.volume(3).folder()).unwrap();
            fs::write(cluster.volume(3).folder().join("read-0"), "").unwrap();
        }
        cluster.start(3, None);
        pass(50).await;
        cluster.restart_one(3);
        pass(50).await;
        assert!(cluster.node(3).is_ready() && cluster.node(3).arrears().is_refilling);
        ends.into_iter().for_each(|end| end());
        pass(40).await;
        assert!(cluster.holds(3, 0..2) == 2 && !cluster.node(3).arrears().is_refilling);
    }

    (0..4)
        .for_each(|node| fs::remove_file(cluster.volume(node).file_of(&part(1)).unwrap()).unwrap());
    pass(30).await;
    cluster.wipe(3);
    cluster.start(3, None);
    pass(45).await;
    let arrears = cluster.node(3).arrears();
    assert_eq!((arrears.is_refilling, arrears.files, arrears.lost_files), (false, 1, 1));
}

#[tokio::test(start_paused = true)]
async fn a_wiped_node_waits_two_minutes_for_the_word_of_a_validator_that_is_down() {
    let mut cluster = Cluster::on_volumes(4, 3600).await;
    (0..4).filter(|&it| it != 2).for_each(|it| cluster.volume(it).is_full.store(true, Relaxed));
    cluster.accept(1..2, 2..3).await;
    // Until the keepers have dropped their parts.
    pass(35).await;
    cluster.wipe(3);
    let holder = cluster.volume(2).clone();
    holder.is_full.store(true, Relaxed);
    let _ends = [0, 1].map(|slot| cluster.jam(2, slot));
    cluster.start(3, None);
    pass(45).await;
    cluster.kill(2);
    pass(60).await;
    assert!(cluster.node(3).arrears().is_refilling);
    pass(120).await;
    assert!(!cluster.node(3).arrears().is_refilling);
}

#[tokio::test(start_paused = true)]
async fn a_folder_that_is_erased_under_a_running_node_has_no_mark_until_it_is_refilled() {
    let cluster = Cluster::on_volumes(4, 3600).await;
    cluster.accept(1..2, 0..4).await;
    let mark = || cluster.node(3).archive().blocks().mark();
    // The mark stands still in the first turn, and would move in the second.
    for later_slots in [2..2, 2..3] {
        pass(35).await;
        let ends = [0, 1, 2].map(|node| cluster.jam(node, 1));
        fs::remove_dir_all(cluster.volume(3).folder()).unwrap();
        cluster.accept(later_slots, 0..3).await;
        pass(5).await;
        assert_eq!((mark(), cluster.node(3).arrears().is_refilling), (None, true));
        ends.into_iter().for_each(|end| end());
        pass(40).await;
        assert_eq!((cluster.holds(3, 0..2), cluster.node(3).arrears().is_refilling), (2, false));
        assert!(mark().is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_the_disk_does_not_show_is_refilling_while_files_still_come() {
    let mut cluster = Cluster::on_volumes(4, 3600).await;
    cluster.accept(1..4, 0..4).await;
    pass(35).await;
    cluster.kill(3);
    let ends = [1, 2].map(|slot| [0, 1, 2].map(|node| cluster.jam(node, slot)));
    // Only `blocks` goes back, to before these blocks.
    let folder = cluster.volume(3).folder();
    fs::remove_dir_all(&folder).and_then(|()| fs::create_dir(&folder)).unwrap();
    fs::write(folder.join("read-0"), "").unwrap();
    cluster.start(3, None);
    pass(70).await;
    assert!(cluster.node(3).is_ready() && cluster.node(3).arrears().is_refilling);
    let [first, second] = ends;
    first.into_iter().for_each(|end| end());
    pass(100).await;
    assert_eq!((cluster.holds(3, 0..4), cluster.node(3).arrears().is_refilling), (3, true));
    pass(70).await;
    let arrears = cluster.node(3).arrears();
    assert_eq!((arrears.files, arrears.is_refilling), (1, false));

    second.into_iter().for_each(|end| end());
    cluster.restart_one(3);
    pass(45).await;
    assert_eq!((cluster.holds(3, 0..4), cluster.node(3).arrears().is_refilling), (4, false));
}

#[tokio::test(start_paused = true)]
async fn among_many_a_restart_forgets_no_file_that_was_found_gone() {
    let mut cluster = Cluster::on_volumes(36, 3600).await;
    cluster.accept(1..3, 0..4).await;
    let volume = cluster.volume(3).clone();
    volume.is_full.store(true, Relaxed);
    (0..3).for_each(|slot| fs::remove_file(volume.file_of(&part(slot)).unwrap()).unwrap());
    pass(23).await;
    assert_eq!(cluster.node(3).arrears().files, 3);
    cluster.kill(3);
    volume.is_full.store(false, Relaxed);
    cluster.start(3, None);
    pass(15).await;
    assert_eq!(cluster.holds(3, 0..3), 3);
    assert!(!volume.folder().join("gone").exists());
}

#[tokio::test(start_paused = true)]
async fn a_leaver_is_not_released_while_the_seated_lack_what_it_keeps() {
    let mut cluster = Cluster::on_volumes(4, 100).await;
    (0..3).for_each(|node| cluster.volume(node).is_full.store(true, Relaxed));
    cluster.accept(1..2, 3..4).await;
    let (secret, address) = (Secret::test_newcomer(0, 0), "new:1");
    let seat = Change::Seat { validator: 3, identity: secret.identity(), address: address.into() };
    cluster.pass_motion(vec![seat]).await;
    let leaver: Machine = std::mem::take(&mut cluster.machines[3]);
    assert_eq!(cluster.seek(3, secret, address).await.unwrap(), Some(3));
    cluster.machines.push(leaver);
    pass(15).await;
    // The leaver's clock runs on, and the log's does not.
    cluster.kill(2);
    pass(200).await;
    assert!(!cluster.node(4).departure().unwrap().is_safe());
    (0..3).for_each(|node| cluster.volume(node).is_full.store(false, Relaxed));
    cluster.start(2, None);
    pass(60).await;
    assert!(cluster.node(4).departure().unwrap().is_safe());
    assert!((0..3).all(|node| cluster.holds(node, 0..2) == 2));
}

#[tokio::test(start_paused = true)]
async fn among_many_a_node_fetches_only_after_an_absence_or_when_seats_go() {
    const ALL: usize = 40;
    let cluster = Cluster::on_volumes(ALL as u16, 3600).await;
    cluster.accept(1..9, 20..ALL).await;
    pass(10).await;
    let copies =
        |slots: Range<u32>| (0..20).map(|it| cluster.holds(it, slots.clone())).sum::<usize>();
    // Those whose lanes have vouched fetch a block while it is open.
    assert!(copies(1..9) < 20 * 8 / 2, "{}", copies(1..9));

    cluster.deafen(1, async { cluster.accept(9..17, 20..ALL).await }).await;
    pass(15).await;
    assert!(cluster.holds(1, 9..17) >= 5, "{}", cluster.holds(1, 9..17));

    let vacate = |validator| Change::VacateSeat { validator };
    let motion = cluster.propose(0, (34..ALL as u16).map(vacate).collect()).await;
    let approve = async |validator| {
        let key = Secret::test_validator(0, validator);
        let approval = key.sign(cluster.committee.id(), Approval { validator, motion });
        assert_eq!(cluster.node(0).petition(Petition::Approval(approval)).await, Ok(Ok(())));
    };
    for validator in 1..27 {
        approve(validator).await;
    }
    let have_gone = async {
        while cluster.node(0).settled().ledger.rules().validators != 34 {
            pass(1).await;
        }
    };
    timeout(Duration::from_secs(120), have_gone).await.expect("the seats stay");
    pass(15).await;
    assert_eq!(copies(0..17), 20 * 17);
}
