//! The binary form of headers and verdicts, which must still read what protocol 1 stored.
//!
//! Protocol 1 wrote no version, and began both with a count: the height or the sequence. Later
//! protocols put a count that cannot occur, and then their version, in front of that.

use serde::{
    Deserialize, Deserializer, Serializer,
    de::{Error, SeqAccess, Visitor},
    ser::SerializeTuple,
};
use std::{fmt, marker::PhantomData};

const VERSION_FOLLOWS: u64 = u64::MAX;
/// Postcard writes no length for a tuple, so this only has to be enough.
const MAX_PARTS: usize = 8;

pub(crate) fn first_version() -> u16 {
    1
}

pub(crate) fn is_first_version(version: &u16) -> bool {
    *version == first_version()
}

pub(crate) trait Versioned: Sized {
    fn version_and_count(&self) -> (u16, u64);

    fn write_rest<S: SerializeTuple>(&self, out: &mut S) -> Result<(), S::Error>;

    fn read_rest<'de, A: SeqAccess<'de>>(
        version: u16,
        count: u64,
        input: &mut A,
    ) -> Result<Self, A::Error>;
}

pub(crate) fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(
    input: &mut A,
) -> Result<T, A::Error> {
    input.next_element()?.ok_or_else(|| Error::custom("a part is missing"))
}

pub(crate) fn write<S: Serializer>(value: &impl Versioned, out: S) -> Result<S::Ok, S::Error> {
    let (version, count) = value.version_and_count();
    let mut out = out.serialize_tuple(MAX_PARTS)?;
    // Only a liar sends such a count, but what was read from it must read the same when passed on.
    if !is_first_version(&version) || count == VERSION_FOLLOWS {
        out.serialize_element(&(VERSION_FOLLOWS, version))?;
    }
    out.serialize_element(&count)?;
    value.write_rest(&mut out)?;
    out.end()
}

pub(crate) fn read<'de, T: Versioned, D: Deserializer<'de>>(input: D) -> Result<T, D::Error> {
    input.deserialize_tuple(MAX_PARTS, Parts(PhantomData))
}

struct Parts<T>(PhantomData<T>);

impl<'de, T: Versioned> Visitor<'de> for Parts<T> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a header or a verdict")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> Result<T, A::Error> {
        let (version, count) = match next(&mut input)? {
            VERSION_FOLLOWS => next(&mut input)?,
            count => (first_version(), count),
        };
        T::read_rest(version, count, &mut input)
    }
}

/// JSON goes through the functions that `#[serde(remote = "Self")]` derives.
macro_rules! serde_by_version {
    ($name:ident) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
                match out.is_human_readable() {
                    true => $name::serialize(self, out),
                    false => crate::versioned::write(self, out),
                }
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
                match input.is_human_readable() {
                    true => $name::deserialize(input),
                    false => crate::versioned::read(input),
                }
            }
        }
    };
}

pub(crate) use serde_by_version;
