//! Runs the election of `docs/resizing.md` on the network of `docs/operating.md`.

use crate::{
    Folder,
    walkthrough::{follow_the_manual, shell_blocks_under},
};

#[test]
fn an_election_takes_effect_with_no_command_and_a_bad_file_changes_nothing() {
    let mut steps = shell_blocks_under("docs/resizing.md", "Elections");
    let before = r#"
        says() { until lattice status | grep "$1"; do sleep 1; done; }
        says 'ignored: cannot read ../roster.json'
        head -c 200 genesis.json | sed 's/"version".*//;/"name"/,$d' > roster.json
        says 'is not a roster: it is not plain JSON: EOF'
        rm roster.json; mkfifo roster.json
        says 'is not a plain file'
        says 'era 0, 0 pending'"#;
    steps.insert(1, before.into());
    let afterwards = r#"
        lattice submit --key producer/shard0.key --slot 2 --node 127.0.0.1:7705
        lattice rotate --key bob/bob.key
        lattice pending --wait
        # The file still has Bob's old keys.
        sleep 5
        lattice status | grep 'all that the roster file asks for has passed'
        elect alice bob carol dave
        says 'validators.3. have lost their seat'
        elect alice bob erin frank
        says 'validator  0 of 4'
        lattice submit --key producer/shard0.key --slot 3 --json > last.json"#;
    steps.push(afterwards.into());
    let folder = Folder::new();
    let printed = follow_the_manual(&folder, &steps.join("\n"));
    for expected in ["validator  4 of 5, ready", "shard 0, slot 2: accept"] {
        assert!(printed.contains(expected), "no {expected:?} in: {printed}");
    }
    folder.says("verify last.json", 0, "shard 0, slot 3: accept");
}

#[test]
fn an_election_replaces_every_validator_at_one_handover_and_the_losers_can_be_killed() {
    let mut steps = shell_blocks_under("docs/resizing.md", "Elections");
    let election = steps
        .pop()
        .unwrap()
        .replace("elect alice bob carol erin frank", "elect erin frank gina hank");
    let more_newcomers = r#"
        mkdir gina hank
        lattice keygen gina/gina --address 127.0.0.1:7606
        lattice keygen hank/hank --address 127.0.0.1:7607
        (cd gina && exec $join --key gina.key --listen 127.0.0.1:7606 --api 127.0.0.1:7706 2> log) &
        (cd hank && exec $join --key hank.key --listen 127.0.0.1:7607 --api 127.0.0.1:7707 2> log) &
        # They must fetch a snapshot, and the verdict before it.
        until lattice verify --stakes; do sleep 1; done
        founders=$(jobs -rp | head -4)
        (until grep -q recovered erin/log; do sleep 0.01; done; kill -9 $founders) &"#;
    let afterwards = r#"
        lattice verify 0/1 --node 127.0.0.1:7705
        lattice submit --key producer/shard0.key --slot 2 --node 127.0.0.1:7704
        lattice status --node 127.0.0.1:7704"#;
    steps.extend([more_newcomers.into(), election, afterwards.into()]);
    let printed = follow_the_manual(&Folder::new(), &steps.join("\n"));
    for expected in ["shard 0, slot 1: accept", "shard 0, slot 2: accept", "era 1, 0 pending"] {
        assert!(printed.contains(expected), "no {expected:?} in: {printed}");
    }
}
