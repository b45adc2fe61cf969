//! A rolling upgrade to a release of the chain whose probe does nine times the work.

use super::program;
use crate::{Folder, walkthrough::follow_the_manual_with};
use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
};

#[test]
#[ignore = "needs the examples built, as .ci/checks/own-chain has them"]
fn a_changed_probe_moves_no_time_limit() {
    let (bin, folder) = (Folder::new(), Folder::new());
    let chain = program("flawed_chain");
    let script = format!("#!/bin/sh\nFLAW=${{FLAW:-release-1}} exec {} \"$@\"", chain.display());
    bin.write("lattice", script);
    fs::set_permissions(bin.path("lattice"), Permissions::from_mode(0o755)).unwrap();
    let steps = r#"
        # A probe has 16 × 16,384 units, so this block takes about 3 s.
        units=$((3 * 10**9 * 16 * 16384 / $(lattice probe --time 1s)))
        submit() { lattice submit --key producer/shard0.key --slot $1 --units $2 || true; }
        restart() {
            kill $(jobs -p %$1) && wait %$1
            (cd $2 && FLAW=$4 exec lattice node --key $2.key --api 127.0.0.1:$3 2> log) &
        }
        submit 2 $units

        (cd alice && FLAW=release-2 lattice node --key alice.key --staging-trial > /dev/null 2> trial) ||
            echo "a staged program: exit $?, $(tail -1 alice/trial)"
        restart 1 alice 7700 release-2
        wait $! || echo "her own record: exit $?, $(tail -1 alice/log)"
        mv alice/*.probe kept.probe
        (cd alice && FLAW=release-2 exec lattice node --key alice.key --api 127.0.0.1:7700 2> log) ||
            echo "the genesis: exit $?, $(tail -1 alice/log)"

        (cd alice && FLAW=release-2-weighed exec lattice node --key alice.key --api 127.0.0.1:7700 2> log) &
        lattice status --wait 1m > /dev/null || true
        restart 2 bob 7701 release-2-weighed
        lattice status --node 127.0.0.1:7701 --wait 1m > /dev/null || true
        restart 3 carol 7702 release-2-weighed
        lattice status --node 127.0.0.1:7702 --wait 1m > /dev/null || true
        submit 3 $units
        submit 4 $((units / 6))
    "#;
    let printed = follow_the_manual_with(bin.0.path(), &folder, steps);
    let refusals = [
        ("a staged program", ".signed.probe"),
        ("her own record", ".signed.probe"),
        ("the genesis", "genesis file"),
    ];
    for (start, source) in refusals {
        let line = printed.lines().find(|line| line.starts_with(&format!("{start}: exit 3")));
        let is_named = |line: &str| line.contains("probe_weight") && line.ends_with(source);
        assert!(line.is_some_and(is_named), "{printed}");
    }
    for verdict in ["slot 2: reject, refused", "slot 3: reject, refused", "slot 4: accept"] {
        assert!(printed.contains(verdict), "{printed}");
    }
}
