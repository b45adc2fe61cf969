//! Runs the shell blocks of `docs/resizing.md` and `docs/integration.md` on the network of
//! `docs/operating.md`.

use crate::{
    Folder,
    walkthrough::{follow_the_manual, follow_the_manual_for, shell_blocks_under},
};

#[test]
fn one_validator_is_added_and_another_removed() {
    let mut steps = shell_blocks_under("docs/resizing.md", "Seats");
    steps.push("lattice status --node 127.0.0.1:7704 || true".into());
    let printed = follow_the_manual(&Folder::new(), &steps.join("\n"));
    for expected in ["validator  4 of 5, ready", "safe to stop this node", "validator  4 of 4"] {
        assert!(printed.contains(expected), "no {expected:?} in: {printed}");
    }
}

#[test]
fn four_validators_become_ten_and_then_five() {
    let afterwards = r#"
        # A leaver starts again with the flags that it always had.
        kill %4
        wait %4
        lattice node --config dave/node.toml 2> dave/log &
        until lattice status --node 127.0.0.1:7703 | grep "safe to stop"; do sleep 1; done
        # A seat that the genesis lacks loses its folder, and is needed for the quorum.
        kill %1 %10
        wait %1 %10
        grep "validator 9" seat9/data/lattice-data
        rm -r seat9/data
        (cd seat9 && lattice init --key node.key)
        (cd seat9 && exec lattice node --key node.key --api 127.0.0.1:7709 2> log) &
        lattice status --node 127.0.0.1:7709 --wait 1m > /dev/null || true
        lattice submit --key producer/shard0.key --slot 12 --node 127.0.0.1:7709
        lattice genesis --continue genesis.json --data alice/data --accept-loss --out next.json"#;
    let steps = [include_str!("resizing.sh"), afterwards];
    let printed = follow_the_manual_for(600, &Folder::new(), &steps.join("\n"));
    for expected in [
        "validator  9 of 10, ready",
        "validator  9 of 5, ready",
        "shard 0, slot 10: accept (final: ",
        "shard 0, slot 11: accept (final: ",
        "shard 0, slot 12: accept",
        "log goes on once 4 validators have",
    ] {
        assert!(printed.contains(expected), "no {expected:?} in: {printed}");
    }
    assert_eq!(printed.matches("it is safe to stop this node").count(), 2, "{printed}");
}

#[test]
fn shards_and_stakes_change_while_a_node_is_killed_at_each_handover() {
    let mut manual = shell_blocks_under("docs/resizing.md", "Shards and stakes");
    let killing = r#"
        dave=$!
        eval "calm_$(declare -f enact)"
        enact() {
            calm_enact "$@"
            kill -KILL $dave
            wait $dave || true
            lattice node --config dave/node.toml 2>> dave/log &
            dave=$!
        }"#;
    manual.insert(1, killing.into());
    let afterwards = r#"
        code() { "$@" 2>&1 && echo "exit 0" || echo "exit $?"; }
        code lattice submit --key producer/shard0.key --slot 1
        code lattice submit --key producer/shard0.key --slot 2
        code lattice submit --key producer/shard1.key --slot 2 --shard 2
        propose="lattice propose --key alice/alice.key"
        code $propose --add-shard 3=producer/shard1.pub
        code $propose --retire-shard 0
        code $propose --stake 1=500
        code $propose --stake 4=+500
        $propose --stake 3=+7 --add-shard 0=producer/shard1.pub
        id=$(lattice pending --json | cut -d '"' -f 4)
        for operator in bob carol; do lattice approve $id --key $operator/$operator.key; done
        $propose --stake 3=+7 --add-shard 0=producer/shard1.pub | grep $id
        lattice pending --wait
        # Without Bob, a quorum needs Dave.
        kill %2
        lattice submit --key producer/shard1.key --shard 0 --slot 2 --node 127.0.0.1:7703
        lattice verify --stakes --node 127.0.0.1:7703"#;
    let work = shell_blocks_under("docs/integration.md", "4. Pay for work");
    let steps = [manual, work, vec![afterwards.into()]].concat();
    let folder = Folder::new();
    let printed = follow_the_manual(&folder, &steps.join("\n"));

    let codes: Vec<_> = printed.lines().filter_map(|line| line.strip_prefix("exit ")).collect();
    assert_eq!(codes, ["0", "2", "2", "2", "0", "2", "2"], "{printed}");
    for expected in [
        "produced for shard 0, which has been retired",
        "a new shard must have the next number, which is 2",
        "these changes have passed already",
        "produces for shards [1]",
        "the amount needs a sign",
        "there is no validator 4",
        "validator 2's stake falls by 250000",
        "validator 1: 1000500000\nvalidator 2: 999750000\nvalidator 3: 1000000007",
        "validator 0: readings ",
        "shard 0, slot 2: accept",
    ] {
        assert!(printed.contains(expected), "no {expected:?} in: {printed}");
    }
    folder.says("verify shard1.json", 0, "shard 1, slot 1: accept");
}

#[test]
fn a_proof_of_work_names_the_flagged_and_takes_no_edit() {
    let (folder, mut proof) =
        (crate::evidence::folder(), crate::vectors()["work_after_a_change_of_shards"].take());
    folder.write("file", proof.to_string());
    folder.says("verify --work file", 0, "silent 17, late readings 2; IDLE\nvalidator 2");
    proof["work"][1]["idle"] = false.into();
    folder.write("file", proof.to_string());
    folder.says("verify --work file", 1, "NOT PROVED");
    proof["work"][1]["excused"] = true.into();
    folder.write("file", proof.to_string());
    folder.says("verify --work file", 2, "no proof covers");
}
