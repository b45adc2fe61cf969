//! `lib.rs` lists the modules in groups. Reading them in that order needs no knowledge of later ones.

use std::{collections::BTreeMap, fs};

fn source(module: &str) -> String {
    fs::read_to_string(format!("{}/src/{module}.rs", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

/// The first part of each path that begins at the crate's root.
fn imports(source: &str) -> Vec<String> {
    let word = |text: &str| {
        text.trim_start().chars().take_while(|&it| it.is_alphanumeric() || it == '_').collect()
    };
    let mut roots = Vec::new();
    for path in source.split("crate::").skip(1) {
        let mut depth = 0;
        roots.push(word(path));
        for (index, sign) in path.char_indices() {
            depth += i32::from(sign == '{') - i32::from(sign == '}');
            match (depth, sign) {
                (0, _) => break,
                (1, '{' | ',') => roots.push(word(&path[index + 1..])),
                _ => {}
            }
        }
    }
    roots.retain(|root: &String| !root.is_empty());
    roots
}

#[test]
fn modules_form_no_circle_and_use_none_of_a_later_group() {
    let root = source("lib");
    let mut groups = BTreeMap::new();
    for (group, text) in root.split("\n\n").enumerate() {
        let modules = text.lines().filter_map(|it| it.strip_prefix("mod ")?.strip_suffix(';'));
        groups.extend(modules.map(|module| (module, group)));
    }
    let mut left = BTreeMap::from_iter(groups.keys().map(|&it| (it, imports(&source(it)))));
    assert!(left["planner"].iter().any(|used| used == "booking"), "the imports were not found");
    for (module, used) in left.iter().flat_map(|(it, all)| all.iter().map(move |used| (it, used))) {
        let group = groups.get(used.as_str());
        assert!(group.is_some(), "{module} takes {used} from the root, which hides its module");
        assert!(group <= groups.get(module), "{module} uses {used}, of a later group");
    }
    while !left.is_empty() {
        let is_done = |used: &String| !left.contains_key(used.as_str());
        let next = left.iter().find(|(_, used)| used.iter().all(is_done));
        let (&module, _) = next.unwrap_or_else(|| panic!("there is a circle in {left:?}"));
        left.remove(module);
    }
}
