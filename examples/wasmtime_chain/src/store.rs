//! The folder to which the chain brings blocks' data and code.

use crate::Body;
use anyhow::{Context, Result, ensure};
use lattice::{Content, Digest};
use std::{fs, path::PathBuf};

pub struct Store(pub PathBuf);

impl Store {
    pub fn put_code(&self, code: &[u8]) -> Result<Content> {
        let content = Content::of(code).context("the code is empty")?;
        self.put(&content.root, code).map(|()| content)
    }

    /// Gives the block's salt.
    pub fn put_body(&self, body: &Body) -> Result<Digest> {
        let bytes = serde_json::to_vec(body)?;
        let salt = Digest::of(&[&bytes]);
        self.put(&salt, &bytes).map(|()| salt)
    }

    /// Lattice checks the bytes.
    pub fn code(&self, code: &Content) -> Result<Vec<u8>> {
        self.get(&code.root)
    }

    /// `None` if the data is sound and is no body, which is the block's fault.
    pub fn body(&self, salt: &Digest) -> Result<Option<Body>> {
        let bytes = self.get(salt)?;
        ensure!(Digest::of(&[&bytes]) == *salt, "the copy of {salt} is damaged");
        Ok(serde_json::from_slice(&bytes).ok())
    }

    fn put(&self, name: &Digest, bytes: &[u8]) -> Result<()> {
        fs::create_dir_all(&self.0)?;
        Ok(fs::write(self.0.join(name.to_string()), bytes)?)
    }

    fn get(&self, name: &Digest) -> Result<Vec<u8>> {
        let path = self.0.join(name.to_string());
        fs::read(&path).with_context(|| format!("cannot read {}", path.display()))
    }
}
