//! How many blocks a validator executes at once, and the statement by which it says so.

use crate::{ExecutorVersion, Statement, ValidatorId};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};
use std::{fmt, str::FromStr};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub struct LaneCount(u8);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a validator has 1 to {most} lanes, one for each spare core, not `{0}`", most = LaneCount::MAX)]
pub struct LaneCountError(String);

impl LaneCount {
    pub const ONE: Self = Self(1);
    pub const MAX: Self = Self(64);

    pub fn get(self) -> usize {
        self.0.into()
    }
}

impl Default for LaneCount {
    fn default() -> Self {
        Self::ONE
    }
}

impl TryFrom<u64> for LaneCount {
    type Error = LaneCountError;

    fn try_from(count: u64) -> Result<Self, LaneCountError> {
        let usable = (1..=Self::MAX.into()).contains(&count);
        usable.then_some(Self(count as u8)).ok_or_else(|| LaneCountError(count.to_string()))
    }
}

impl From<LaneCount> for u64 {
    fn from(count: LaneCount) -> Self {
        count.0.into()
    }
}

impl FromStr for LaneCount {
    type Err = LaneCountError;

    fn from_str(text: &str) -> Result<Self, LaneCountError> {
        text.trim().parse::<u64>().map_err(|_| LaneCountError(text.to_owned()))?.try_into()
    }
}

impl fmt::Display for LaneCount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A validator says how many lanes it has, and which executor. One that never does has one lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lanes {
    pub validator: ValidatorId,
    /// The log time that the validator had seen, so that an old count cannot be replayed.
    pub seen_us: u64,
    pub count: LaneCount,
    pub executor: ExecutorVersion,
}

impl Statement for Lanes {
    const NAMESPACE: &'static [u8] = b"lattice-lanes";

    fn to_bytes(&self) -> Vec<u8> {
        let (validator, seen) = (self.validator.to_be_bytes(), self.seen_us.to_be_bytes());
        [&validator[..], &seen, &[self.count.0], self.executor.as_str().as_bytes()].concat()
    }
}

/// It stands where a count does, and is none. The count and an executor follow it.
const NAMES_AN_EXECUTOR: u64 = 0;

/// The journals of 0.3.0 to 0.6.0 hold these without an executor, so that form stays.
impl Serialize for Lanes {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let Self { validator, seen_us, count, executor } = *self;
        match executor.is_named() {
            true => (validator, seen_us, NAMES_AN_EXECUTOR, count, executor).serialize(out),
            false => (validator, seen_us, count).serialize(out),
        }
    }
}

impl<'de> Deserialize<'de> for Lanes {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_tuple(5, LanesVisitor)
    }
}

struct LanesVisitor;

impl<'de> Visitor<'de> for LanesVisitor {
    type Value = Lanes;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a validator's lanes")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Lanes, A::Error> {
        fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(
            fields: &mut A,
        ) -> Result<T, A::Error> {
            fields.next_element()?.ok_or_else(|| A::Error::custom("it is cut short"))
        }
        let (validator, seen_us) = (next(&mut fields)?, next(&mut fields)?);
        let (count, executor) = match next::<u64, A>(&mut fields)? {
            NAMES_AN_EXECUTOR => (next(&mut fields)?, next(&mut fields)?),
            count => (count.try_into().map_err(A::Error::custom)?, ExecutorVersion::default()),
        };
        Ok(Lanes { validator, seen_us, count, executor })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_earlier_releases_statement_is_read_and_signed_as_it_was() {
        let (old, rest) = postcard::take_from_bytes::<Lanes>(&[7, 9, 4, 99]).unwrap();
        assert_eq!((old.count.get(), old.executor.is_named(), rest), (4, false, &[99][..]));
        assert_eq!(postcard::to_stdvec(&old).unwrap(), [7, 9, 4]);
        assert_eq!(old.to_bytes(), [0, 7, 0, 0, 0, 0, 0, 0, 0, 9, 4]);
        let named = Lanes { executor: "2.0".parse().unwrap(), ..old };
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&named).unwrap()), Ok(named));
        assert_eq!(named.to_bytes(), [&old.to_bytes()[..], b"2.0"].concat());
    }

    #[test]
    fn only_1_to_64_lanes_parse() {
        assert_eq!((" 1\n".parse(), "64".parse()), (Ok(LaneCount::ONE), Ok(LaneCount::MAX)));
        for text in ["0", "65", "257", "-1", "2.5", "four", ""] {
            assert_eq!(text.parse::<LaneCount>(), Err(LaneCountError(text.to_owned())));
        }
    }
}
