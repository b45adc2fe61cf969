//! The built command, used as its users would.

mod as_root;
mod changes;
mod commands;
mod continuing;
mod evidence;
mod followers;
mod foreign_files;
mod help;
mod holds;
mod init;
mod judge;
mod launch;
mod operators;
mod outdated;
mod own_executors;
mod races;
mod rejoining;
mod released;
mod repairs;
mod reset;
mod resizing;
mod restores;
mod roster;
mod setup;
mod switching;
mod tls;
mod verifiers;
mod walkthrough;

use serde_json::Value;
use std::{
    fs,
    path::{Path, PathBuf},
};
use tempfile::TempDir;

const LATTICE: &str = env!("CARGO_BIN_EXE_lattice");

/// The tests' networks are new, so most need not wait for witnesses (`docs/recovery.md`, rule U5).
const FIRST_START: [(&str, &str); 1] = [("LATTICE_FIRST_START", "true")];

fn repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(path)
}

fn vectors() -> Value {
    serde_json::from_slice(&fs::read(repository("docs/vectors.json")).unwrap()).unwrap()
}

/// As Notepad saves a file, and as PowerShell's `>` does.
fn windows_forms(text: &str) -> [Vec<u8>; 2] {
    let text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    [text.clone().into_bytes(), text.encode_utf16().flat_map(u16::to_le_bytes).collect()]
}

struct Folder(TempDir);

impl Folder {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    fn write(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.path(name), content).unwrap();
    }

    fn edit_json(&self, name: &str, edit: impl FnOnce(&mut Value)) {
        let mut value = serde_json::from_str(&self.read(name)).unwrap();
        edit(&mut value);
        self.write(name, format!("{value:#}"));
    }

    /// Runs `lattice` here and demands this exit code. Returns standard output, then error.
    #[track_caller]
    fn run(&self, arguments: &str, code: i32) -> String {
        let output = self.command(arguments).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(output.status.code(), Some(code), "lattice {arguments}: {text}");
        text
    }

    fn exit_code(&self, arguments: &str) -> i32 {
        let output = self.command(arguments).output().unwrap();
        output.status.code().unwrap()
    }

    #[track_caller]
    fn json(&self, arguments: &str, code: i32) -> Value {
        serde_json::from_str(&self.run(&format!("{arguments} --json"), code)).unwrap()
    }

    #[track_caller]
    fn says(&self, arguments: &str, code: i32, expected: &str) {
        let text = self.run(arguments, code);
        assert!(text.contains(expected), "lattice {arguments}: no {expected:?} in: {text}");
    }
}
