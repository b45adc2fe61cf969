//! `docs/openapi.json` is what the code generates.

use serde_json::Value;
use std::{env, fs};

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.json");

fn references<'a>(value: &'a Value, found: &mut Vec<&'a str>) {
    found.extend(value.get("$ref").and_then(Value::as_str));
    let fields = value.as_object().into_iter().flat_map(|object| object.values());
    fields.chain(value.as_array().into_iter().flatten()).for_each(|part| references(part, found));
}

#[test]
fn the_published_description_is_current() {
    let generated = lattice_api::openapi() + "\n";
    if env::var_os("UPDATE_OPENAPI").is_some() {
        fs::write(FILE, &generated).unwrap();
    }
    let is_current = fs::read_to_string(FILE).unwrap().lines().eq(generated.lines());
    assert!(is_current, "run UPDATE_OPENAPI=1 cargo test -p lattice-api --test openapi");
}

#[test]
fn every_reference_resolves() {
    let description: Value = serde_json::from_str(&lattice_api::openapi()).unwrap();
    let mut found = Vec::new();
    references(&description, &mut found);
    assert!(!found.is_empty());
    found.retain(|reference| description.pointer(&reference[1..]).is_none());
    assert_eq!(found, [""; 0]);
}

#[test]
fn integers_are_described_with_their_sign_and_width() {
    let description: Value = serde_json::from_str(&lattice_api::openapi()).unwrap();
    let block = &description["components"]["schemas"]["OpenBlock"]["properties"];
    let formats = ["shard", "slot", "logged_us"].map(|key| &block[key]["format"]);
    assert_eq!(formats, ["uint16", "uint32", "uint64"]);
    assert!(!description.to_string().contains(r#""format":"int"#));
}

#[test]
fn each_route_on_which_a_follower_passes_on_an_unproved_word_lists_its_202() {
    let description: Value = serde_json::from_str(&lattice_api::openapi()).unwrap();
    let submissions = ["blocks", "reports", "motions", "proposals", "approvals", "arrivals"];
    let routes = submissions.map(|it| (it, "post")).into_iter();
    for (path, method) in routes.chain([("blocks/{shard}/{slot}", "get")]) {
        let answers = &description["paths"][format!("/v1/{path}")][method]["responses"];
        assert!(answers["202"]["content"].is_object(), "{path}");
    }
}
