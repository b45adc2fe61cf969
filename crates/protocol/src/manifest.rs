//! All that a producer signs about a block: the [`Block`], and the optional parts that follow it.

use crate::{Block, BlockRef, Content, Digest, HexBytes, Signed, Statement};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::{fmt, str::FromStr};
use utoipa::ToSchema;

const PARENT_TAG: u8 = 1;
const DATA_TAG: u8 = 2;
const CODE_TAG: u8 = 3;

/// A block as its child names it, and as its shard's head is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Parent {
    /// It tells a parent that is still to come from one that never will.
    pub slot: u32,
    #[schema(value_type = String)]
    pub digest: Digest,
    /// The state from which a child starts.
    #[schema(value_type = String)]
    pub result: HexBytes<32>,
}

impl Parent {
    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.slot.to_be_bytes()[..], &self.digest.0, &self.result.0].concat()
    }

    /// With the bytes that follow it.
    pub(crate) fn read(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (&slot, rest) = bytes.split_first_chunk()?;
        let (&digest, rest) = rest.split_first_chunk()?;
        let (&result, rest) = rest.split_first_chunk()?;
        let (digest, result) = (HexBytes(digest), HexBytes(result));
        Some((Self { slot: u32::from_be_bytes(slot), digest, result }, rest))
    }
}

/// As `SLOT:DIGEST:RESULT`.
impl fmt::Display for Parent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}:{}", self.slot, self.digest, self.result)
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "it must be SLOT:DIGEST:RESULT, or only the RESULT from which a new chain starts; a digest and a result have 64 hexadecimal digits"
)]
pub struct ParentError;

/// A result alone stands for slot 0 and a digest of zeros.
impl FromStr for Parent {
    type Err = ParentError;

    fn from_str(text: &str) -> Result<Self, ParentError> {
        let parse = || match text.split(':').collect::<Vec<_>>()[..] {
            [result] => Some((0, Digest::default(), result)),
            [slot, digest, result] => Some((slot.parse().ok()?, digest.parse().ok()?, result)),
            _ => None,
        };
        let (slot, digest, result) = parse().ok_or(ParentError)?;
        Ok(Self { slot, digest, result: result.parse().map_err(|_| ParentError)? })
    }
}

/// A shard block: a computation, its claimed result, and its place in a chain if it has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
// Clients that were generated from an earlier release's schema know it by this name.
#[schema(as = Block)]
pub struct Manifest {
    pub shard: u16,
    pub slot: u32,
    /// How much work executing it is.
    #[serde(with = "crate::exact")]
    #[schema(value_type = crate::exact::Exact)]
    pub units: u64,
    #[schema(value_type = String)]
    pub salt: HexBytes<32>,
    #[schema(value_type = String)]
    pub result: HexBytes<32>,
    /// The block that it follows. Only a shard with a head takes one, and that takes no block without.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub parent: Option<Parent>,
    /// The bytes that it works on, which validators get from each other and keep.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub data: Option<Content>,
    /// The code that it runs, which validators prepare outside its time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub code: Option<Content>,
}

impl Manifest {
    /// Without the parts. If there are any, that block has another digest.
    pub fn block(&self) -> Block {
        let Self { shard, slot, units, salt, result, .. } = *self;
        Block { shard, slot, units, salt, result }
    }

    pub fn reference(&self) -> BlockRef {
        BlockRef { shard: self.shard, slot: self.slot, digest: Digest::of(&[&self.to_bytes()]) }
    }

    /// Its data and then its code, as far as it names them.
    pub fn contents(&self) -> impl Iterator<Item = Content> + use<> {
        self.data.into_iter().chain(self.code)
    }

    /// How a child names it.
    pub fn as_parent(&self) -> Parent {
        Parent { slot: self.slot, digest: self.reference().digest, result: self.result }
    }

    pub(crate) fn from_statement(statement: &[u8]) -> Option<Self> {
        let (&shard, rest) = statement.split_first_chunk()?;
        let (&slot, rest) = rest.split_first_chunk()?;
        let (&units, rest) = rest.split_first_chunk()?;
        let (&salt, rest) = rest.split_first_chunk()?;
        let (&result, rest) = rest.split_first_chunk()?;
        let (parent, rest) = match rest {
            [PARENT_TAG, part @ ..] => Parent::read(part).map(|(it, rest)| (Some(it), rest))?,
            rest => (None, rest),
        };
        let (data, rest) = read_content(DATA_TAG, rest)?;
        let (code, rest) = read_content(CODE_TAG, rest)?;
        rest.is_empty().then_some(Self {
            shard: u16::from_be_bytes(shard),
            slot: u32::from_be_bytes(slot),
            units: u64::from_be_bytes(units),
            salt: HexBytes(salt),
            result: HexBytes(result),
            parent,
            data,
            code,
        })
    }
}

/// The part with this tag if it comes next, and the bytes that follow.
fn read_content(tag: u8, bytes: &[u8]) -> Option<(Option<Content>, &[u8])> {
    match bytes.strip_prefix(&[tag]) {
        Some(part) => Content::read(part).map(|(content, rest)| (Some(content), rest)),
        None => Some((None, bytes)),
    }
}

impl From<Block> for Manifest {
    fn from(Block { shard, slot, units, salt, result }: Block) -> Self {
        Self { shard, slot, units, salt, result, parent: None, data: None, code: None }
    }
}

/// The signature holds, since a manifest without parts has its block's statement.
impl From<Signed<Block>> for Signed<Manifest> {
    fn from(Signed { message, signature }: Signed<Block>) -> Self {
        Self { message: message.into(), signature }
    }
}

impl Statement for Manifest {
    const NAMESPACE: &'static [u8] = Block::NAMESPACE;

    fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = self.block().to_bytes();
        if let Some(parent) = &self.parent {
            bytes.push(PARENT_TAG);
            bytes.extend(parent.to_bytes());
        }
        for (tag, content) in [(DATA_TAG, self.data), (CODE_TAG, self.code)] {
            if let Some(content) = content {
                bytes.push(tag);
                bytes.extend(content.to_bytes());
            }
        }
        bytes
    }
}

/// JSON leaves out a missing part, which a binary form without names cannot.
impl Serialize for Manifest {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        match out.is_human_readable() {
            true => Self::serialize(self, out),
            false => (self.block(), self.parent, self.data, self.code).serialize(out),
        }
    }
}

impl<'de> Deserialize<'de> for Manifest {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if input.is_human_readable() {
            return Self::deserialize(input);
        }
        let (block, parent, data, code) = <(Block, _, _, _)>::deserialize(input)?;
        Ok(Self { parent, data, code, ..block.into() })
    }
}
