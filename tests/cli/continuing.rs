//! What `genesis --continue` refuses, and what taking its file leaves of the earlier history.

use crate::{launch::Running, restores::Homes};
use lattice_api::client::Client;
use lattice_node::Wait;
use std::process::{Command, Stdio};

fn continuing(homes: &Homes, asked: impl IntoIterator<Item = usize>) -> String {
    let asked = Vec::from_iter(asked.into_iter().map(|it| homes.address(it).to_string())).join(" ");
    format!("genesis --continue genesis.json --data 0/data --out next.json --ask {asked}")
}

async fn start(homes: &mut Homes, nodes: impl IntoIterator<Item = usize> + Clone) {
    nodes.clone().into_iter().for_each(|node| homes.start(node));
    for node in nodes {
        homes.until(node, async |api| Some(api.status().await.is_ok())).await;
    }
}

#[tokio::test]
async fn a_network_that_runs_starts_or_holds_is_not_given_up() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    homes.folder.says(&continuing(&homes, 0..4), 2, "its network is alive");
    let forced = format!("{} --accept-loss", continuing(&homes, 0..5));
    homes.folder.says(&forced, 2, "its network is alive");
    (0..4).for_each(|node| homes.kill(node));
    start(&mut homes, 0..3).await;
    homes.folder.says(&continuing(&homes, 0..3), 2, "is in the hold");
    assert!(!homes.folder.path("next.json").exists());
}

#[tokio::test]
async fn holders_that_lose_their_quorum_say_so_and_can_be_continued() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    (0..4).for_each(|node| homes.kill(node));
    start(&mut homes, 0..4).await;
    let wait = async |api: &Client| api.status().await.ok()?.wait;
    for node in 0..4 {
        homes.until(node, async |api| Some(matches!(wait(api).await?, Wait::Hold { .. }))).await;
    }
    (2..4).for_each(|node| homes.kill(node));
    let too_few = Wait::Quorum { answered: 2, needed: 3 };
    for node in 0..2 {
        homes.until(node, async |api| Some(wait(api).await? == too_few)).await;
    }
    homes.folder.run(&continuing(&homes, 0..2), 0);
}

#[tokio::test]
async fn the_last_whole_handovers_are_kept_if_they_lie_beside_the_record() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    homes.folder.run(&format!("rotate --key 3/v.key --node {}", homes.address(0)), 0);
    homes.decide(2).await;
    (0..4).for_each(|node| homes.kill(node));
    homes.shell("rm -r [123]/data [123]/*.signed*");
    homes.shell("printf rot | dd of=0/data/handovers bs=1 seek=100 conv=notrunc status=none");
    start(&mut homes, 1..3).await;
    let refusal = homes.folder.run(&continuing(&homes, 1..3), 2);
    assert!(refusal.contains("its own node") && refusal.contains("only to era 0"), "{refusal}");

    homes.folder.run(&format!("{} --accept-loss", continuing(&homes, 1..3)), 0);
    homes.shell("mv next.json genesis.json");
    (1..3).for_each(|node| homes.kill(node));
    (0..3).for_each(|node| homes.init(node));
    homes.shell("test -s 0/*.signed.handovers");
    start(&mut homes, 0..3).await;
    homes.serve(2).await;
    homes.decide(3).await;
}

#[tokio::test]
async fn a_follower_s_verdicts_do_not_make_up_for_those_that_validators_lack() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    let follow =
        format!("follow --data f --api {} --upstream {}", homes.address(9), homes.address(0));
    let _follower = homes.start_other(9, &follow);
    homes.await_pruning(0).await;
    (1..4).for_each(|node| homes.kill(node));
    homes.until(0, async |api| Some(api.status().await.ok()?.node.final_age_us > 10_000_000)).await;
    // The node has yet to notice, so its own word must not count either.
    homes.shell(": > 0/data/verdicts");
    let forced = format!("{} --accept-loss", continuing(&homes, [0, 9]));
    homes.folder.says(&forced, 0, "lacks    1 of them");
}

#[tokio::test]
async fn taking_the_new_file_wipes_no_other_seat_s_record_and_leaves_a_way_back() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    (0..4).for_each(|node| homes.kill(node));
    homes.folder.run("genesis --continue genesis.json --data 0/data --accept-loss --out next", 0);
    homes.shell("ln -s 1/*.signed other; cp other before");
    for (command, code) in [("init", 2), ("node", 3)] {
        let mistaken = "--key 0/v.key --data empty --genesis next --signing-record other";
        homes.folder.says(&format!("{command} {mistaken}"), code, "is validator 1's");
        homes.shell("cmp other before");
    }

    for _ in 0..2 {
        homes.start_with(0, &["--genesis", "next"]);
        homes.until(0, async |api| Some(api.status().await.is_ok())).await;
        homes.kill(0);
    }
    homes.shell("mv 0/data/record.left-* 0/back");
    let trust = format!("trust {} --signing-record 0/back", homes.flags(0));
    homes.folder.says(&trust, 0, "counts as intact");
    homes.start_with(0, &["--signing-record", "0/back"]);
    start(&mut homes, 1..3).await;
    let holds =
        async |api: &Client| Some(matches!(api.status().await.ok()?.wait?, Wait::Hold { .. }));
    homes.until(0, holds).await;
    homes.decide(2).await;
}

#[tokio::test]
async fn nodes_whose_moves_were_lost_go_on_once_the_genesis_file_has_their_addresses() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    (0..4).for_each(|node| homes.kill(node));
    homes.shell("rm ?/*.signed*");
    let start_elsewhere = async |homes: &mut Homes| {
        for node in 0..3 {
            homes.start_with(node, &["--listen", &homes.address(10 + node).to_string()]);
            homes.until(node, async |api| Some(api.status().await.is_ok())).await;
        }
    };
    start_elsewhere(&mut homes).await;
    homes.folder.says(&continuing(&homes, 0..3), 2, "hears only 1 of the 3");
    (0..3).for_each(|node| homes.kill(node));
    homes.shell("sed -i s/:760/:761/ genesis.json");
    start_elsewhere(&mut homes).await;
    homes.folder.run(&continuing(&homes, 0..3), 0);
    (0..3).for_each(|node| homes.kill(node));
    homes.shell("mv next.json genesis.json");
    (0..3).for_each(|node| homes.init(node));
    start_elsewhere(&mut homes).await;
    homes.serve(1).await;
    homes.decide(2).await;
}

#[tokio::test]
async fn a_folder_that_is_set_aside_gives_back_the_verdicts_up_to_the_anchor() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    homes.await_pruning(0).await;
    homes.kill(0);
    homes.await_pruning(3).await;
    (1..4).for_each(|node| homes.kill(node));
    homes.shell("rm -r [12]/data 0/data/verdicts");
    let forced = "genesis --continue genesis.json --data 0/data --accept-loss --out next.json";
    homes.folder.says(forced, 0, "lacks    1 of them");
    homes.shell("mv next.json genesis.json");
    (0..3).for_each(|node| homes.init(node));
    start(&mut homes, 0..3).await;
    homes.decide(2).await;
    homes.folder.says(&format!("node {}", homes.flags(3)), 3, "lattice reset");
    homes.folder.run(&format!("reset {} --forget-history", homes.flags(3)), 0);
    start(&mut homes, [3]).await;
    for node in 0..4 {
        homes.until(node, async |api| Some(api.status().await.ok()?.holds_all_verdicts())).await;
    }
    homes.serve(1).await;
}

#[tokio::test]
async fn after_a_rotation_that_was_given_up_the_next_names_the_key_that_it_replaces() {
    let homes = Homes::started();
    homes.decide(1).await;
    homes.shell("mv 3/v.key 3/v.key.retired-0; rm 3/v.pub");
    homes.folder.run(&format!("keygen 3/v --address {}", homes.address(3)), 0);
    let rotate = format!("rotate --key 3/v.key --node {}", homes.address(0));
    homes.folder.says(&rotate, 0, "the old key, which is in 3/v.key.retired-0,");
}

/// As on a folder that forked before the anchor, which shows only once its node runs.
#[tokio::test]
async fn a_reset_that_comes_after_init_does_not_keep_the_new_history_from_beginning() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    (0..4).for_each(|node| homes.kill(node));
    homes.folder.run("genesis --continue genesis.json --data 0/data --accept-loss --out next", 0);
    homes.shell("mv next genesis.json");
    (0..3).for_each(|node| homes.init(node));
    for node in 1..3 {
        start(&mut homes, [node]).await;
        homes.kill(node);
        homes.folder.run(&format!("reset {} --forget-history", homes.flags(node)), 0);
    }
    start(&mut homes, 0..3).await;
    homes.serve(1).await;
    homes.decide(2).await;
}

#[tokio::test]
async fn accepting_the_loss_of_a_silent_node_does_not_give_up_what_another_has_served() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    homes.kill(1);
    homes.decide(2).await;
    (2..4).for_each(|node| homes.kill(node));
    let forced = format!("{} --accept-loss", continuing(&homes, [0, 3]));
    homes.folder.says(&forced.replace("0/data", "1/data"), 2, "with 2 verdicts");
    homes.folder.says(&forced, 0, "does not answer");
}

/// The missing nodes return after the file is made, and some operators take it before its maker does.
async fn continue_after_being_overtaken(hasty: std::ops::Range<usize>) {
    const CONTINUE: &str = "genesis --continue genesis.json --data 0/data --accept-loss --out";
    let mut homes = Homes::started();
    homes.decide(1).await;
    (0..4).for_each(|node| homes.kill(node));
    homes.folder.run(&format!("{CONTINUE} stale"), 0);
    (0..4).for_each(|node| homes.start(node));
    homes.decide(2).await;
    (0..4).for_each(|node| homes.kill(node));
    let with = |homes: &Homes, command, file, node| {
        format!("{command} {} --genesis {file}", homes.flags(node))
    };
    for node in hasty.clone() {
        homes.folder.run(&with(&homes, "init --give-up 1", "stale", node), 0);
        homes.start_with(node, &["--genesis", "stale"]);
    }
    for node in hasty.clone() {
        homes
            .until(node, async |api| {
                Some(matches!(api.status().await.ok()?.wait?, Wait::History { .. }))
            })
            .await;
    }
    hasty.for_each(|node| homes.kill(node));
    for (command, code) in [("init", 2), ("reset --forget-history", 2), ("node", 3)] {
        homes.folder.says(&with(&homes, command, "stale", 0), code, "is out of date");
    }

    homes.folder.run(&format!("{CONTINUE} next"), 0);
    homes.shell("mv next genesis.json");
    (0..4).for_each(|node| {
        if homes.folder.exit_code(&with(&homes, "init", "genesis.json", node)) != 0 {
            homes.folder.run(&with(&homes, "reset --forget-history", "genesis.json", node), 0);
            homes.init(node);
        }
    });
    (0..4).for_each(|node| homes.start(node));
    homes.serve(1).await;
    homes.serve(2).await;
    homes.decide(3).await;
}

#[tokio::test]
async fn a_file_that_its_own_folder_has_overtaken_empties_no_network() {
    continue_after_being_overtaken(0..0).await;
}

#[tokio::test]
async fn nor_does_it_if_all_others_have_reset_for_it() {
    continue_after_being_overtaken(1..4).await;
}

/// The file's own folder has stopped, so nothing says that the file is out of date.
#[tokio::test]
async fn nor_does_a_file_that_only_the_others_have_overtaken() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    (0..4).for_each(|node| homes.kill(node));
    start(&mut homes, 0..2).await;
    homes.folder.run(&continuing(&homes, 0..2), 0);
    homes.kill(0);
    homes.folder.run(&format!("init {} --genesis next.json", homes.flags(0)), 0);
    start(&mut homes, 2..4).await;
    homes.until(1, async |api| Some(api.status().await.ok()?.ready)).await;
    homes.folder.run(&format!("submit --key p.key --slot 2 --node {}", homes.address(1)), 0);
    for node in 1..4 {
        homes.until(node, async |api| Some(api.verdict(0, 2).await.ok()?.is_some())).await;
    }
    (1..4).for_each(|node| homes.kill(node));
    homes.shell("mv genesis.json first.json; mv next.json genesis.json");
    let on = |node, command| format!("{command} {}", homes.flags(node));
    homes.folder.says(&on(1, "init"), 2, "keep that file and reset no node");
    // A reset under the old file sees no anchor.
    homes.folder.run(&on(2, "reset --forget-history --genesis first.json"), 0);
    for (node, command) in [
        (1, "reset --forget-history"),
        (1, "reset --forget-history --give-up 2"),
        (1, "init --give-up 0"),
        (2, "init"),
    ] {
        homes.folder.says(&on(node, command), 2, "`--give-up 1`");
    }
    (1..4).for_each(|node| _ = homes.folder.run(&on(node, "init --give-up 1"), 0));
    homes.shell("test -s 1/data/set-aside-1/last-final");
    start(&mut homes, 0..4).await;
    homes.serve(1).await;
    assert!(homes.client(0).verdict(0, 2).await.unwrap().is_none());
}

/// Passes a motion that gives seat 3 away. It comes into force only once the newcomer runs.
fn offer_the_last_seat(homes: &Homes) -> Command {
    homes.shell("mkdir 4");
    homes.folder.run(&format!("keygen 4/v --address {}", homes.address(4)), 0);
    let run =
        |command: &str| homes.folder.run(&format!("{command} --node {}", homes.address(0)), 0);
    let shown = run("propose --key 0/v.key --seat 3=4/v.pub --json");
    let id = shown[shown.find('{').unwrap()..].split('"').nth(3).unwrap();
    (1..3).for_each(|node| _ = run(&format!("approve {id} --key {node}/v.key")));
    let join = format!("node {} --join --listen {}", homes.flags(4), homes.address(4));
    let mut newcomer = homes.folder.command(&join);
    newcomer.stderr(Stdio::null());
    newcomer
}

#[tokio::test]
async fn a_leaver_s_folder_does_not_pass_for_the_newest() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    let newcomer = Running::of(&mut offer_the_last_seat(&homes));
    let wait = async |api: &Client| api.status().await.ok()?.wait;
    homes.until(3, async |api| Some(matches!(wait(api).await?, Wait::Key { .. }))).await;
    homes
        .folder
        .run(&format!("submit --key p.key --slot 2 --units 9 --node {}", homes.address(0)), 0);
    drop(newcomer);
    (0..3).for_each(|node| homes.kill(node));
    homes.shell("rm -r [012]/data");
    // The others need not be a quorum.
    for (started, asked) in [(0..1, vec![3, 0]), (1..3, vec![3, 0, 1, 2])] {
        start(&mut homes, started).await;
        let from_leaver = continuing(&homes, asked).replace("0/data", "3/data");
        homes.folder.says(&from_leaver, 2, "lacks its seat or its key");
    }
}

#[tokio::test]
async fn a_leaver_s_own_node_tells_a_waiting_command_that_the_seat_is_gone() {
    let homes = Homes::started();
    homes.decide(1).await;
    let mut newcomer = offer_the_last_seat(&homes);
    let pending = format!("pending --wait --timeout 2m --node {}", homes.address(3));
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| homes.folder.run(&pending, 0));
        std::thread::sleep(std::time::Duration::from_secs(5));
        assert!(!waiting.is_finished());
        let _newcomer = Running::of(&mut newcomer);
        waiting.join().unwrap();
    });
}

#[tokio::test]
#[should_panic(expected = "has waited for its whole timeout")]
async fn known_issue_k28_a_command_that_begins_after_the_seat_has_gone_is_sent_to_another_node() {
    let homes = Homes::started();
    homes.decide(1).await;
    let _newcomer = Running::of(&mut offer_the_last_seat(&homes));
    homes.until(3, async |api| api.status().await.ok()?.departure.map(|_| true)).await;
    let pending = format!("pending --wait --timeout 20s --node {}", homes.address(3));
    let said = homes.folder.run(&pending, 3);
    assert!(said.contains("ask another"), "{said}");
    assert!(!said.contains("in 20s"), "it has waited for its whole timeout");
}

#[tokio::test]
async fn a_survivor_whose_journal_has_lost_what_it_served_takes_its_own_file() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    homes.await_pruning(0).await;
    homes.shell("mkdir short; cp 0/data/journal-? short");
    homes.decide(2).await;
    (0..4).for_each(|node| homes.kill(node));
    // Damage leaves a journal what it held at some earlier time.
    homes.shell("cp short/* 0/data; rm -r [123]/data [123]/*.signed*");
    let forced = "genesis --continue genesis.json --data 0/data --accept-loss --out next";
    homes.folder.says(forced, 0, "that it lacks, and that may have been served");
    homes.shell("mv next genesis.json; cp 0/data/last-final short");
    (0..4).for_each(|node| homes.init(node));
    start(&mut homes, 0..4).await;
    homes.serve(1).await;

    // Until the next verdict the old note stays, though the journal no longer has the anchor.
    homes.await_pruning(0).await;
    homes.kill(0);
    homes.shell("cp short/last-final 0/data");
    start(&mut homes, [0]).await;
    homes.decide(3).await;
}

#[tokio::test]
async fn a_survivor_whose_archive_is_past_its_journal_follows_the_new_history() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    homes.shell("mkdir short; cp 0/data/journal-? short");
    homes.decide(2).await;
    homes.await_pruning(0).await;
    (0..4).for_each(|node| homes.kill(node));
    homes.shell("cp short/* 0/data; rm -r [123]/data [123]/*.signed*");
    let forced = "genesis --continue genesis.json --data 0/data --accept-loss --out next";
    homes.folder.says(forced, 0, "later verdicts, which its journal has lost");
    homes.shell("mv next genesis.json");
    homes.folder.says(&format!("init {}", homes.flags(0)), 2, "`--give-up 1`");
    homes.folder.run(&format!("init {} --give-up 1", homes.flags(0)), 0);
    (1..4).for_each(|node| homes.init(node));
    start(&mut homes, 0..4).await;
    homes.serve(1).await;
    homes
        .folder
        .run(&format!("submit --key p.key --slot 3 --units 9 --node {}", homes.address(1)), 0);
    let has_forked = async |api: &Client| Some(api.status().await.ok()?.fork.is_some());
    homes
        .until(0, async |api| {
            Some(has_forked(api).await? || api.verdict(0, 3).await.ok()?.is_some())
        })
        .await;
    assert!(!has_forked(&homes.client(0)).await.unwrap(), "it takes the new history for a fork");
    homes.serve(3).await;
}

/// Validators 1 to 3 have served a second verdict, which `next.json` gives up. `early` has validator 1's
/// journal from between the two.
async fn stopped_past_the_anchor() -> Homes {
    let mut homes = Homes::started();
    homes.decide(1).await;
    let height = homes.client(1).status().await.unwrap().height;
    homes.until(1, async |api| Some(api.status().await.ok()?.height > height + 1)).await;
    homes.shell("mkdir early; cp 1/data/journal-? early");
    homes.kill(0);
    homes.folder.run(&format!("submit --key p.key --slot 2 --node {}", homes.address(1)), 0);
    for node in 1..4 {
        homes.until(node, async |api| Some(api.verdict(0, 2).await.ok()?.is_some())).await;
    }
    (1..4).for_each(|node| homes.kill(node));
    homes
        .folder
        .run("genesis --continue genesis.json --data 0/data --accept-loss --out next.json", 0);
    homes
}

/// Such a start replays the first verdict, and must not note that as the last that it has served.
#[tokio::test]
async fn a_start_on_a_shortened_journal_hides_no_served_verdict() {
    let mut homes = stopped_past_the_anchor().await;
    homes.shell("cp early/* 1/data");
    homes.start(1);
    homes.until(1, async |api| api.status().await.ok().map(|_| true)).await;
    homes.kill(1);
    let init = format!("init {} --genesis next.json", homes.flags(1));
    homes.folder.says(&init, 2, "again with `--give-up");
}

/// Its verdicts had yet to reach the archive, so nothing can count them.
#[tokio::test]
async fn a_node_whose_journal_is_lost_passes_no_anchor_unasked() {
    let mut homes = stopped_past_the_anchor().await;
    homes.shell("mv next.json genesis.json; rm [123]/data/journal-?");
    let on = |node, command| format!("{command} {}", homes.flags(node));
    for command in ["init", "reset --forget-history", "init --give-up 0"] {
        (1..3).for_each(|node| homes.folder.says(&on(node, command), 2, "`--give-up unknown`"));
    }
    homes.folder.run(&on(3, "reset --forget-history --give-up unknown"), 0);
    homes.folder.says(&on(3, "init"), 2, "`--give-up unknown`");
    (1..4).for_each(|node| _ = homes.folder.run(&on(node, "init --give-up unknown"), 0));
    homes.folder.run(&on(0, "init"), 0);
    start(&mut homes, 0..4).await;
    homes.serve(1).await;
}
