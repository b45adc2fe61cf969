//! What an executor is told about a block, and which of that it understands.

use crate::{Enclosed, Executor, LocalError, Sealed};
use lattice_protocol::{Block, Content, Digest, Manifest};
use serde::{Deserialize, Serialize};

/// Some of the optional parts of a block's statement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parts(u8);

impl Parts {
    pub const NONE: Self = Self(0);
    /// The executor starts from [`Input::parent_result`], and finds a block invalid that does not.
    pub const PARENT: Self = Self(1);
    /// The executor has [`Executor::prepare`], and runs [`Input::code`].
    pub const CODE: Self = Self(2);
    /// The executor works on [`Input::data`].
    pub const DATA: Self = Self(4);

    #[must_use]
    pub const fn and(self, more: Self) -> Self {
        Self(self.0 | more.0)
    }

    pub const fn contains(self, part: Self) -> bool {
        self.0 & part.0 == part.0
    }

    /// An executor that ignored a part would give a result for another block than was signed.
    pub fn check(self, manifest: &Manifest) -> Result<(), Untaken> {
        // Without `..`, so that a new part cannot be forgotten here.
        let Manifest { parent, data, code, shard: _, slot: _, units: _, salt: _, result: _ } =
            manifest;
        let parts = [
            ("parent", parent.is_some(), Self::PARENT),
            ("data", data.is_some(), Self::DATA),
            ("code", code.is_some(), Self::CODE),
        ];
        let untaken = parts.into_iter().find(|&(_, has, part)| has && !self.contains(part));
        untaken.map_or(Ok(()), |(name, ..)| Err(Untaken(name)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the block names its {0}, and this executor's `TAKES` lacks that part")]
pub struct Untaken(&'static str);

/// All that a run may depend on.
#[derive(Clone, Debug)]
pub struct Input {
    pub(crate) manifest: Manifest,
    data: Option<Sealed>,
    /// `None` beside a code part means that the code is invalid. No executor is shown such an input.
    prepared: Option<Sealed>,
}

/// The code that a block names.
#[derive(Clone, Copy, Debug)]
pub struct Code<'a> {
    /// Any producer can name any code, so compare this with what the shard's state calls for.
    pub content: Content,
    /// What this very program's [`Executor::prepare`] made of it, on this kind of processor.
    pub prepared: &'a Sealed,
}

impl Input {
    /// From the bytes that `manifest` names. It prepares any code in this process, without a limit, so it
    /// is for a producer and for tests.
    pub fn prepared_here<E: Executor>(
        manifest: Manifest,
        data: Option<&[u8]>,
        code: Option<&[u8]>,
    ) -> Result<Self, LocalError> {
        E::TAKES.check(&manifest)?;
        if [data, code].map(|it| it.and_then(Content::of)) != [manifest.data, manifest.code] {
            return Err("the block names other data or code than was given".into());
        }
        let prepare = |code| -> Result<Sealed, LocalError> {
            Ok(Sealed::copy_of(&E::prepare(code)?.ok_or("the block's code is invalid")?)?)
        };
        let data = data.map(Sealed::copy_of).transpose()?;
        Ok(Self { manifest, data, prepared: code.map(prepare).transpose()? })
    }

    pub(crate) fn of(manifest: Manifest, [data, prepared]: Enclosed) -> Self {
        Self { manifest, data, prepared }
    }

    pub(crate) fn enclosed(&self) -> Enclosed {
        [self.data.clone(), self.prepared.clone()]
    }

    pub fn block(&self) -> Block {
        self.manifest.block()
    }

    /// The ledger accepts the block only if its parent was accepted with this result.
    pub fn parent_result(&self) -> Option<Digest> {
        self.manifest.parent.map(|parent| parent.result)
    }

    /// The bytes that the block names, checked against their root. A run may keep a clone, which copies nothing.
    pub fn data(&self) -> Option<&Sealed> {
        self.data.as_ref()
    }

    pub fn code(&self) -> Option<Code<'_>> {
        Some(Code { content: self.manifest.code?, prepared: self.prepared.as_ref()? })
    }

    /// The same with other units, for whoever sizes a block.
    #[must_use]
    pub fn with_units(&self, units: u64) -> Self {
        Self { manifest: Manifest { units, ..self.manifest }, ..self.clone() }
    }

    pub(crate) fn has_invalid_code(&self) -> bool {
        self.manifest.code.is_some() && self.prepared.is_none()
    }
}

impl From<Block> for Input {
    fn from(block: Block) -> Self {
        Self { manifest: block.into(), data: None, prepared: None }
    }
}
