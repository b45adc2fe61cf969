//! Nodes that come back with an old, copied or missing signing record.

use crate::{restores::Homes, setup::network};
use std::fs;

#[test]
fn a_file_that_is_no_signing_record_is_left_as_it_is() {
    let folder = network();
    fs::create_dir(folder.path("data")).unwrap();
    folder.write("notes", "n".repeat(1024));
    folder.write("plan.stamp", "Not the stamp of any record.");
    let contents = || ["v0.key", "notes", "plan.stamp"].map(|name| folder.read(name));
    let before = contents();
    for record in ["v0.key", "genesis.json", "notes", "plan", "data/handovers", "/dev/null"] {
        for command in ["trust --accept-loss", "node --print-config"] {
            let arguments = format!("{command} --key v0.key --signing-record {record}");
            folder.says(&arguments, 2, "takes the record's own name");
        }
    }
    assert_eq!(contents(), before);
}

#[tokio::test]
async fn trust_takes_no_other_validators_record() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    (0..4).for_each(|node| homes.kill(node));
    homes.shell("cp 1/*.signed copy");
    let before = fs::read(homes.folder.path("copy")).unwrap();
    let trust = format!("trust {} --signing-record copy --accept-loss", homes.flags(0));
    homes.folder.says(&trust, 2, "is validator 1's record");
    assert_eq!(fs::read(homes.folder.path("copy")).unwrap(), before);
}
