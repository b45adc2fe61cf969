//! Runs the shell blocks of `docs/shards-and-stakes.md` and `docs/work.md` on the network of
//! `docs/operating.md`.

use crate::{
    Folder,
    walkthrough::{follow_the_manual, shell_blocks},
};

#[test]
fn shards_and_stakes_change_while_a_node_is_killed_at_each_handover() {
    let mut manual = shell_blocks("docs/shards-and-stakes.md");
    let killing = r#"
        dave=$!
        eval "calm_$(declare -f pass)"
        pass() {
            calm_pass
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
    let steps = [manual, shell_blocks("docs/work.md"), vec![afterwards.into()]].concat();
    let folder = Folder::new();
    let printed = follow_the_manual(&folder, &steps.join("\n"));

    let codes: Vec<_> = printed.lines().filter_map(|line| line.strip_prefix("exit ")).collect();
    assert_eq!(codes, ["0", "2", "2", "2", "2", "2", "2"], "{printed}");
    for expected in [
        "shard 0, slot 2: the shard has been retired",
        "a new shard must have the next number, which is 2",
        "shard 0 is retired, or will be",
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
