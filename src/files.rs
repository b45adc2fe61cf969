//! Reading and creating the files that commands are given, with errors that name them.

use anyhow::{Context, anyhow};
use lattice_protocol::{Digest, text};
use rustix::{
    fs::{XattrFlags, fremovexattr, fsetxattr, getxattr},
    io::Errno,
};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Read, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt, fchown},
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard},
};
use tempfile::NamedTempFile;

pub const STANDARD_INPUT: &str = "-";
const ACL: &str = "system.posix_acl_access";

pub fn name(path: &Path) -> String {
    if path == STANDARD_INPUT { "standard input".into() } else { path.display().to_string() }
}

/// What has come through pipes. A pipe gives its text once, but a node looks for its key again, and so
/// does the next release's program.
pub fn piped() -> MutexGuard<'static, BTreeMap<PathBuf, String>> {
    static PIPED: Mutex<BTreeMap<PathBuf, String>> = Mutex::new(BTreeMap::new());
    PIPED.lock().expect("no holder panics")
}

pub fn read_text(path: &Path) -> anyhow::Result<String> {
    if let Some(text) = piped().get(path) {
        return Ok(text.clone());
    }
    let text = if path == STANDARD_INPUT {
        let mut bytes = Vec::new();
        io::stdin().read_to_end(&mut bytes).and_then(|_| text::decode(&bytes))
    } else {
        text::read(path)
    };
    let text = text.with_context(|| format!("cannot read {}", name(path)))?;
    if path == STANDARD_INPUT || path.metadata().is_ok_and(|it| !it.is_file()) {
        piped().insert(path.into(), text.clone());
    }
    Ok(text)
}

/// `kind` completes "PATH is not ...".
pub fn read_json<T: DeserializeOwned>(path: &Path, kind: &str) -> anyhow::Result<T> {
    let value = serde_json::from_str(&read_text(path)?).map_err(json_error);
    value.with_context(|| format!("{} is not {kind}", name(path)))
}

/// The parser says only "expected value" of a comment or a NaN.
pub fn json_error(error: serde_json::Error) -> anyhow::Error {
    if error.is_data() { error.into() } else { anyhow!("it is not plain JSON: {error}") }
}

pub fn read_toml<T: DeserializeOwned>(path: &Path, kind: &str) -> anyhow::Result<T> {
    let (text, name) = (read_text(path)?, name(path));
    // The parser's message quotes a line.
    let parsed = toml::from_str(&text).map_err(|error| match text.contains("\"secret\"") {
        true => anyhow!("it seems to be a secret key file"),
        false => error.into(),
    });
    parsed.with_context(|| format!("{name} is not {kind}"))
}

/// Successive JSON values, however they are laid out, each with the line on which it starts.
pub fn json_values<T: DeserializeOwned>(
    text: &str,
) -> impl Iterator<Item = anyhow::Result<(usize, T)>> {
    let mut values = serde_json::Deserializer::from_str(text).into_iter();
    let (mut counted, mut line) = (0, 1);
    std::iter::from_fn(move || {
        let start = text.len() - text[values.byte_offset()..].trim_ascii_start().len();
        line += text[counted..start].matches('\n').count();
        counted = start;
        Some(values.next()?.map(|value| (line, value)).map_err(json_error))
    })
}

pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| *folder != "").unwrap_or(".".as_ref())
}

/// Makes the file's name durable.
pub fn sync_folder(path: &Path) -> io::Result<()> {
    File::open(folder_of(path))?.sync_all()
}

pub fn create_json(path: &Path, mode: u32, value: &impl Serialize) -> anyhow::Result<()> {
    create_json_for(None, path, mode, value)
}

/// The file appears whole or not at all, and never replaces one: a key that is overwritten is lost
/// for good. It gets the owner, group, mode and ACL of `model`, if any.
pub fn create_json_for(
    model: Option<&Path>,
    path: &Path,
    mode: u32,
    value: &impl Serialize,
) -> anyhow::Result<()> {
    let create = || -> io::Result<()> {
        draft_json(model, path, mode, value)?.persist_noclobber(path)?;
        remove_drafts(path);
        sync_folder(path)
    };
    create().with_context(|| format!("cannot create {}", path.display()))
}

/// Gives a public file new contents, all at once. It keeps its mode, and its owner if it may.
pub fn replace_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let replace = || -> io::Result<()> {
        let (path, model) = (path.canonicalize()?, path.metadata()?);
        let draft = |owner| draft_json(owner, &path, model.mode(), value);
        draft(Some(&path)).or_else(|_| draft(None))?.persist(&path)?;
        sync_folder(&path)
    };
    replace().with_context(|| format!("cannot write {}", path.display()))
}

/// A durable file beside `path`, which is deleted unless it is given a name.
fn draft_json(
    model: Option<&Path>,
    path: &Path,
    mode: u32,
    value: &impl Serialize,
) -> io::Result<NamedTempFile> {
    let open = |draft: &Path| File::options().write(true).create_new(true).mode(mode).open(draft);
    let mut draft =
        tempfile::Builder::new().prefix(&draft_prefix(path)).make_in(folder_of(path), open)?;
    if model.is_some() || mode & 0o077 == 0 {
        disinherit(draft.as_file())?;
    }
    if let Some(model) = model {
        copy_rights(model, draft.as_file())?;
    }
    writeln!(draft, "{}", serde_json::to_string_pretty(value)?)?;
    draft.as_file().sync_all()?;
    Ok(draft)
}

fn draft_prefix(path: &Path) -> String {
    let name = Digest::of(&[path.file_name().unwrap_or_default().as_encoded_bytes()]);
    format!(".draft-{}-", &name.to_string()[..16])
}

/// A run that was interrupted has left one, which may hold a secret.
fn remove_drafts(path: &Path) {
    let (prefix, files) =
        (draft_prefix(path), fs::read_dir(folder_of(path)).into_iter().flatten().flatten());
    let drafts =
        files.filter(|it| it.file_name().as_encoded_bytes().starts_with(prefix.as_bytes()));
    drafts.for_each(|draft| _ = fs::remove_file(draft.path()));
}

/// A new file has its folder's default ACL. A private mode only masks those entries, and any right
/// that the group is given later turns them on.
fn disinherit(file: &File) -> io::Result<()> {
    match fremovexattr(file, ACL) {
        Ok(()) | Err(Errno::NODATA | Errno::NOTSUP) => Ok(()),
        Err(other) => Err(other.into()),
    }
}

fn copy_rights(model: &Path, file: &File) -> io::Result<()> {
    const MAX_ATTRIBUTE_BYTES: usize = 1 << 16;
    let rights = model.metadata()?;
    // Only root can give a file to any group, and a group without rights does not matter.
    let group = (rights.mode() & 0o070 != 0).then(|| rights.gid());
    fchown(file, Some(rights.uid()), group)?;
    let mut acl = vec![0; MAX_ATTRIBUTE_BYTES];
    match getxattr(model, ACL, &mut acl[..]) {
        // This sets the mode too.
        Ok(len) => Ok(fsetxattr(file, ACL, &acl[..len], XattrFlags::empty())?),
        Err(Errno::NODATA | Errno::NOTSUP) => file.set_permissions(rights.permissions()),
        Err(other) => Err(other.into()),
    }
}

#[test]
fn what_an_interrupted_run_has_drafted_goes_with_the_next() {
    let folder = tempfile::tempdir().unwrap();
    let [key, other] = ["key", "other"].map(|name| folder.path().join(name));
    let left =
        [&key, &other].map(|it| draft_json(None, it, 0o600, &"secret").unwrap().keep().unwrap().1);
    create_json(&key, 0o600, &"secret").unwrap();
    assert_eq!(left.map(|draft| draft.exists()), [false, true]);
}

#[test]
fn neither_a_private_file_nor_a_models_copy_inherits_a_reader_from_its_folder() {
    use std::os::unix::fs::PermissionsExt;
    let folder = tempfile::tempdir().unwrap();
    let [lent, copy, private] = ["lent", "copy", "private"].map(|name| folder.path().join(name));
    fs::write(&lent, "").unwrap();
    fs::set_permissions(&lent, PermissionsExt::from_mode(0o640)).unwrap();
    // What `setfacl -d -m u:ID:r` leaves: a version, and then each entry's tag, rights and id.
    let (id, none) = (rustix::process::geteuid().as_raw(), u32::MAX);
    let words = [2, 0x7_0001, none, 0x4_0002, id, 0x4, none, 0x4_0010, none, 0x20, none];
    let (name, acl) = ("system.posix_acl_default", words.map(u32::to_le_bytes).concat());
    rustix::fs::setxattr(folder.path(), name, &acl, XattrFlags::empty()).unwrap();

    create_json_for(Some(&lent), &copy, 0o600, &"secret").unwrap();
    create_json(&private, 0o600, &"secret").unwrap();
    replace_json(&lent, &"news").unwrap();
    for (file, mode) in [(copy, 0o640), (private, 0o600), (lent, 0o640)] {
        assert_eq!(getxattr(&file, ACL, &mut [0; 44]), Err(Errno::NODATA), "{file:?}");
        assert_eq!(file.metadata().unwrap().mode() & 0o777, mode, "{file:?}");
    }
}
