//! Runs the shell blocks of `docs/changes.md` on the network of `docs/operating.md`.

use crate::{
    Folder,
    walkthrough::{follow_the_manual, shell_blocks},
};
use lattice_api::{
    client::Client,
    wire::{Outcome, ProvedVerdict},
};
use lattice_protocol::{Block, Digest, Finding, Genesis, Reading, Report, Secret};
use serde_json::Value;
use std::{fs, thread, time::Duration};

const DAVE: u16 = 3;
const PAUSE: Duration = Duration::from_millis(100);
const CODE: &str = r#"code() { "$@" 2>&1 && echo "exit 0" || echo "exit $?"; }"#;

fn json(folder: &Folder, name: &str) -> Value {
    serde_json::from_str(&folder.read(name)).unwrap()
}

fn secret(folder: &Folder, name: &str) -> Secret {
    Secret::from_seed(serde_json::from_value(json(folder, name)["secret"].take()).unwrap())
}

/// Vouches with Dave's key for invalid blocks, until he is drawn to back one and is slashed.
async fn lie(folder: &Folder, client: Client) -> ProvedVerdict {
    let network = serde_json::from_value::<Genesis>(json(folder, "genesis.json")).unwrap().id();
    let (dave, producer) = (secret(folder, "dave/dave.key"), secret(folder, "producer/shard0.key"));
    let ratio_ppm = client.validator(DAVE).await.unwrap().entry.ratio_ppm.unwrap();
    let probe_ns = json(folder, "genesis.json")["reference_probe_ns"].as_u64().unwrap();
    let probe_ns = (probe_ns * u64::from(ratio_ppm) / 1_000_000) as u32;
    let reading = Reading { finding: Finding::Valid, time_us: 100_000, ratio_ppm, probe_ns };
    for slot in 2..60 {
        let (salt, result) = (Digest::of(&[b"salt"]), Digest::default());
        let block = producer.sign(&network, Block { shard: 0, slot, units: 1000, salt, result });
        let report = dave
            .sign(&network, Report { validator: DAVE, block: block.message.reference(), reading });
        // The block's receipt waits for its class, which the lie must precede.
        let send = async {
            while client.submit_block(&block).await.unwrap().status == Outcome::Pending {}
        };
        let vouch = async {
            while client.progress(0, slot).await.is_err() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            loop {
                _ = client.submit_report(&report).await;
                match client.verdict(0, slot).await.unwrap() {
                    Some(proved) => break proved,
                    None => tokio::time::sleep(PAUSE).await,
                }
            }
        };
        let ((), proved) = tokio::join!(send, vouch);
        if proved.verdict.slashed == [DAVE] {
            return proved;
        }
    }
    panic!("Dave was never drawn");
}

/// The script names a node in the file `lie`, and goes on once there is a `slash.json`.
fn lie_when_asked(folder: &Folder, is_over: impl Fn() -> bool) {
    while !is_over() {
        if let Some(node) =
            fs::read_to_string(folder.path("lie")).ok().filter(|it| it.ends_with('\n'))
        {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            let client = Client::new(&format!("http://{}", node.trim()));
            let proved = runtime.unwrap().block_on(lie(folder, client));
            return folder.write("slash.json", serde_json::to_string(&proved).unwrap());
        }
        thread::sleep(PAUSE);
    }
}

#[test]
fn a_key_a_slashed_validator_and_a_rule_change_and_the_first_genesis_proves_all() {
    let folder = Folder::new();
    let slash_dave = r#"
        kill -STOP %4
        echo $LATTICE_NODE > lie
        until [ -s slash.json ]; do sleep 0.1; done
        kill -CONT %4"#;
    let afterwards = format!(
        r#"{CODE}
        lattice explain 3 0/$(grep -o '"slot":[0-9]*' slash.json | head -1 | cut -d : -f 2) --json > explained.json
        lattice status --node 127.0.0.1:7704 --json > erin.json || true
        code lattice status --node 127.0.0.1:7703
        code lattice propose --key dave/dave.key --rule floor=50ms
        code lattice submit --key producer/shard0.key --slot 101
        # Without Bob, a quorum needs both Alice's new key and Erin's.
        kill %2
        lattice submit --key producer/shard0-new.key --slot 102"#
    );
    let steps = [slash_dave, &shell_blocks("docs/changes.md").join("\n"), &afterwards].join("\n");
    let printed = thread::scope(|scope| {
        let manual = scope.spawn(|| follow_the_manual(&folder, &steps));
        lie_when_asked(&folder, || manual.is_finished());
        manual.join().unwrap()
    });

    let key = |name| secret(&folder, name).signing_key().to_string();
    let (erin, dave) = (key("erin/erin.key"), key("dave/dave.key"));
    for expected in [
        &format!("Validator 0 has the key {} from height", key("alice/alice.key")),
        "slash_factor goes from 2 to 2.5; depth goes from 2.5s to 3s",
        "shard 0, slot 100: accept (final: ",
        &format!("  key          {erin}, from height"),
        "validator 3: 1000000000",
        "it is safe to stop this node and delete its data folder",
        "dave/dave.key once held seat 3, and has been replaced",
        "producer/shard0.key has been replaced",
        "shard 0, slot 102: accept",
    ] {
        assert!(printed.contains(expected), "no {expected:?} in: {printed}");
    }
    assert_eq!(printed.matches("shard 0, slot 1: accept (final: ").count(), 4, "{printed}");
    let (status, explained) = (json(&folder, "erin.json"), json(&folder, "explained.json"));
    assert_eq!((&status["era"], &status["rules"]["depth_us"]), (&4.into(), &3_000_000.into()));
    assert_eq!(explained["holder"]["signing_key"], dave);
    assert_eq!(
        (&explained["lost"], &explained["bounds"]["factor"]),
        (&1_000_000_000.into(), &2.0.into())
    );

    // Offline, and with no way round a handover.
    folder.says("verify slash.json", 0, "slashed [3]");
    let proved = folder.read("new-verdict.json");
    folder.write("forged.json", proved.replace(&erin, &dave));
    folder.says("verify forged.json", 1, "the changes that end era 1 are not those");
    folder.edit_json("new-verdict.json", |verdict| {
        _ = verdict["proof"]["handovers"].as_array_mut().unwrap().pop()
    });
    folder.says("verify new-verdict.json", 1, "the handovers at hand lead to era 3");
}

#[test]
fn an_interrupted_rotation_a_move_and_a_lost_disk_end_as_the_manual_says() {
    let folder = Folder::new();
    let steps = format!(
        r#"{CODE}
        lattice rotate --key dave/dave.key 2> rotating &
        until grep -q passed rotating; do kill -0 $!; sleep 0.1; done
        code lattice rotate --key dave/dave.key
        kill -KILL $!
        cp dave/dave.key.next staged.key
        code lattice move 127.0.0.1:7601 --key carol/carol.key
        code lattice move 127.0.0.1:7602 --key carol/carol.key
        lattice move 127.0.0.1:7612 --key carol/carol.key
        lattice pending --wait

        kill %3 %4
        wait %3 %4
        rm -r dave/data
        (cd carol && exec lattice node --key carol.key --listen 127.0.0.1:7612 --api 127.0.0.1:7702 2> log) &
        lattice node --config dave/node.toml 2> dave/log &
        dave=$!
        lattice rotate --key dave/dave.key
        cmp staged.key dave/dave.key
        lattice status --node 127.0.0.1:7703 --wait 1m || true

        kill $dave
        wait $dave
        rm -r dave/data dave/dave.key.retired-*
        lattice node --config dave/node.toml 2> dave/log &
        dave=$!
        lattice status --node 127.0.0.1:7703 --wait 1m || true

        kill $dave
        wait $dave
        rm -r dave/data dave/dave.key.*.handovers
        code lattice node --config dave/node.toml
        lattice node --config dave/node.toml --join --listen 127.0.0.1:7603 2> dave/log &
        lattice status --node 127.0.0.1:7703 --wait 1m || true
        kill %2
        lattice submit --key producer/shard0.key --slot 2 --node 127.0.0.1:7703"#
    );
    let printed = follow_the_manual(&folder, &steps);
    for expected in [
        "another `lattice rotate` is at work",
        "validators 2 and 1 would have the same address",
        "validator 2 is at 127.",
        "add --join",
        "slot 2: accept",
    ] {
        assert!(printed.contains(expected), "no {expected:?} in: {printed}");
    }
    assert_eq!(printed.matches("validator  3 of 4, ready").count(), 3, "{printed}");
}

#[test]
fn a_rotation_whose_staged_key_a_quorum_has_given_away_goes_on_with_a_fresh_one() {
    let folder = Folder::new();
    let steps = r#"
        lattice keygen seen
        cp seen.key alice/alice.key.next
        id=$(lattice propose --key bob/bob.key --keys 3=seen.pub --json | cut -d '"' -f 4)
        lattice approve $id --key alice/alice.key
        lattice approve $id --key carol/carol.key
        lattice rotate --key alice/alice.key"#;
    let printed = follow_the_manual(&folder, steps);
    let key = |name| secret(&folder, name).signing_key();
    assert_ne!(key("alice/alice.key"), key("seen.key"));
    assert!(printed.contains(&format!("Validator 0 has the key {}", key("alice/alice.key"))));
}

/// Bob's key and its public file are links, Carol's public file is someone else's, and Dave's
/// rotation is killed once its key is in force.
#[test]
fn rotations_and_moves_renew_the_public_key_file() {
    let folder = Folder::new();
    let steps = r#"
        mkdir vault shared
        cp bob/bob.pub vault/kept.pub
        mv bob/bob.key vault/kept.key
        mv bob/bob.pub shared/
        ln -s ../vault/kept.key bob/bob.key
        ln -s ../shared/bob.pub bob/bob.pub
        chmod 640 alice/alice.pub
        cp producer/shard0.pub carol/carol.pub
        lattice rotate --key dave/dave.key 2> rotating &
        until grep -q passed rotating; do kill -0 $!; sleep 0.1; done
        kill -KILL $!
        rotations=
        for name in alice bob carol; do
            lattice rotate --key $name/$name.key &
            rotations="$rotations $!"
        done
        for rotation in $rotations; do wait $rotation; done
        lattice rotate --key dave/dave.key
        lattice move 127.0.0.1:7610 --key alice/alice.key
        lattice propose --address 1=127.0.0.1:7611 --key bob/bob.key
        lattice move 127.0.0.1:7612 --key carol/carol.key
        lattice propose --address 3=127.0.0.1:7613 --rule floor=50ms --key dave/dave.key
        cmp producer/shard0.pub carol/carol.pub
        [ -L bob/bob.pub ]
        [ $(stat -c %a alice/alice.pub) = 640 ]"#;
    follow_the_manual(&folder, steps);
    for (key, public, port) in [
        ("alice/alice.key", "alice/alice.pub", "10"),
        ("bob/bob.key", "shared/bob.pub", "11"),
        ("bob/bob.key", "vault/kept.pub", "11"),
        ("dave/dave.key", "dave/dave.pub", "03"),
    ] {
        let (file, identity) = (json(&folder, public), secret(&folder, key).identity());
        assert_eq!(file["identity"], serde_json::to_value(identity).unwrap(), "{public}");
        assert!(file["address"].as_str().unwrap().ends_with(port), "{public}: {file}");
    }
}

/// Putting the old file back leaves what release 0.3.0 did.
#[test]
fn a_move_mends_a_stale_key_and_a_rotation_a_stale_address() {
    let folder = Folder::new();
    let steps = r#"
        cp alice/alice.pub bob/bob.pub .
        lattice move 127.0.0.1:7611 --key bob/bob.key
        cp bob.pub bob/
        lattice rotate --key alice/alice.key &
        lattice rotate --key bob/bob.key
        wait $!
        cp alice.pub alice/
        rm alice/alice.key.retired-*
        lattice move 127.0.0.1:7610 --key alice/alice.key"#;
    follow_the_manual(&folder, steps);
    let found = [("alice/alice", "7610"), ("bob/bob", "7611")].map(|(name, port)| {
        let file = json(&folder, &format!("{name}.pub"));
        let identity = secret(&folder, &format!("{name}.key")).identity();
        let has_key = file["identity"] == serde_json::to_value(identity).unwrap();
        (has_key, file["address"].as_str().unwrap().ends_with(port))
    });
    assert_eq!(found, [(true, true); 2]);
}

#[test]
fn a_repeated_command_exits_by_what_has_become_of_its_motion() {
    let steps = [
        ("approve $gone $b --out late.approval", 0, "Wrote"),
        ("propose $a --withdraw", 0, "has withdrawn"),
        ("propose $a --withdraw", 0, "has withdrawn"),
        ("approve $gone $b", 1, "was dropped"),
        ("approve $(printf %064d 0) $b", 1, "or never was"),
        ("send late.approval", 1, "was dropped"),
        ("pending $gone --wait", 1, "was dropped"),
        ("approve $rule $a --out good.approval", 0, "Wrote"),
        ("approve $rule $stake $a", 0, "2 of 3"),
        ("approve $gone $rule $stake $d", 1, "passed, and in force after"),
        ("propose $b --withdraw", 1, "its last has passed"),
        ("propose $b --rule depth=3s", 0, "passed already"),
        ("pending $rule --wait", 0, "state    in force"),
        ("pending $stake --wait", 0, "state    in force"),
        ("propose $b --rule depth=3s", 0, "passed already"),
        ("send good.approval", 0, "state    in force"),
        ("approve $rule $open $a", 0, "2 of 3"),
        ("propose $c --stake 1=+5", 0, "AGAIN"),
    ];
    let mut script = format!(
        r#"{CODE}
        a="--key alice/alice.key" b="--key bob/bob.key" c="--key carol/carol.key" d="--key dave/dave.key"
        id_of() {{ lattice propose "$@" --json | cut -d '"' -f 4; }}
        gone=$(id_of $a --rule floor=50ms) rule=$(id_of $b --rule depth=3s)
        stake=$(id_of $c --stake 1=+5) open=$(id_of $d --stake 2=+7)
        "#
    );
    script.extend(steps.map(|(command, ..)| format!("echo @; code lattice {command}\n")));
    let printed = follow_the_manual(&Folder::new(), &script);
    let answers = Vec::from_iter(printed.split("@\n").skip(1));
    assert_eq!(answers.len(), steps.len());
    for ((command, code, words), answer) in steps.iter().zip(answers) {
        let is_right = answer.contains(words) && answer.contains(&format!("exit {code}\n"));
        assert!(is_right, "{command}: {answer}");
    }
}

#[test]
fn mistaken_motions_are_refused_with_their_cause() {
    let cases = [
        ("propose $a --seat 4=erin.pub", "there is no validator 4"),
        ("propose $a --seat 3=bob/bob.pub", "same address"),
        ("propose $a --keys 3=bob/bob.pub", "is, or once was, a validator's key"),
        ("propose $a --keys 0=erin.pub", "use `lattice rotate`"),
        ("propose $a --seat 3=producer/shard0.pub", "has no address"),
        ("propose $a --seat erin.pub", "must start with a number"),
        ("propose $a --seat 2=erin.pub --seat 3=fay.pub", "at most 1 seats"),
        ("propose $a --seat 3=erin.pub --keys 3=fay.pub", "validator 3's key is changed twice"),
        ("propose $a --producer 1=erin.pub", "there is no shard 1"),
        ("propose $a --rule depth=1s", "depth is 1s"),
        ("propose $a --rule window=35ms", "rejects a good block (depth is 2.5s, window is 35ms)"),
        ("propose $a --rule slash_factor=1.1", "honest machines gets them slashed"),
        ("propose $a --rule slash_factor=10 --rule depth=11s", "a false objection goes unslashed"),
        ("propose $a --rule depth=2500ms", "so already"),
        ("propose $a --rule dept=3s", "there is no such rule"),
        ("propose $a --rule validators=5", "--add-seat"),
        ("propose $a --withdraw", "has no open motion"),
        ("propose --key erin.key --rule depth=3s", "not the key of any validator"),
        ("node --key erin.key --join", "needs --listen"),
        ("rotate --key erin.key", "not the key of any validator"),
        ("pending --genesis other.json", "the node is in network"),
        ("approve 1234 $a", "neither a file nor a motion's id"),
        ("send genesis.json", "is not an approval"),
        ("propose --key bob/bob.key --rule checkers=3", "give --replace"),
        ("propose --key bob/bob.key --address 1=127.0.0.1:7611 --replace", "replaces no motion"),
        ("approve motion.json --genesis other.json", "is for network"),
    ];
    let mut steps = format!(
        r#"{CODE}
        a="--key alice/alice.key"
        lattice keygen erin --address 127.0.0.1:7604
        lattice keygen fay --address 127.0.0.1:7605
        lattice node --key fay.key --join --listen 127.0.0.1:7605 --api 127.0.0.1:7705 2> waiting &
        until grep "waiting for validators" waiting; do kill -0 $!; sleep 0.1; done
        kill $!
        wait $!
        lattice genesis --name other --out other.json --producers erin.pub --validators {{alice,bob,carol,dave}}/*.pub
        id=$(lattice propose --key bob/bob.key --rule floor=50ms --json | cut -d '"' -f 4)
        lattice propose --key bob/bob.key --rule floor=50ms | grep $id
        lattice pending $id --out motion.json
        lattice propose --key bob/bob.key --rule checkers=2 --replace
        "#
    );
    steps.extend(cases.map(|(command, _)| format!("echo @; code lattice {command}\n")));
    steps += "echo @; lattice propose --key bob/bob.key --withdraw; code lattice pending";
    let printed = follow_the_manual(&Folder::new(), &steps);
    let answers: Vec<_> = printed.split("@\n").skip(1).collect();
    for ((command, cause), answer) in cases.iter().zip(&answers) {
        assert!(answer.contains(cause) && answer.ends_with("exit 2\n"), "{command}: {answer}");
    }
    assert!(answers[cases.len()].contains("Nothing is pending"), "{printed}");
}
