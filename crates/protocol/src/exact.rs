//! For `#[serde(with)]` on numbers that can pass 2^53, which JavaScript and `jq` would round. JSON
//! gives such a value as a string of digits, and any smaller one as a number. Both forms are read.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::fmt;
use utoipa::openapi::{
    KnownFormat, ObjectBuilder, OneOfBuilder, RefOr, Schema, SchemaFormat, Type,
};

/// No other integer is rounded to this one, or to any below it.
pub const MOST_AS_A_NUMBER: u64 = (1 << 53) - 1;

pub struct Exact(u64);

impl Serialize for Exact {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() && self.0 > MOST_AS_A_NUMBER {
            true => serializer.collect_str(&self.0),
            false => serializer.serialize_u64(self.0),
        }
    }
}

struct EitherForm;

impl de::Visitor<'_> for EitherForm {
    type Value = u64;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("u64, as a number or a string of digits")
    }

    fn visit_u64<E>(self, number: u64) -> Result<u64, E> {
        Ok(number)
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<u64, E> {
        number.try_into().map_err(|_| E::invalid_value(de::Unexpected::Signed(number), &self))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<u64, E> {
        let number = text.parse().ok().filter(|_| !text.starts_with('+'));
        number.ok_or_else(|| E::invalid_value(de::Unexpected::Str(text), &self))
    }
}

impl<'de> Deserialize<'de> for Exact {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => deserializer.deserialize_any(EitherForm).map(Self),
            false => u64::deserialize(deserializer).map(Self),
        }
    }
}

impl utoipa::PartialSchema for Exact {
    fn schema() -> RefOr<Schema> {
        let format = Some(SchemaFormat::KnownFormat(KnownFormat::UInt64));
        let number =
            ObjectBuilder::new().schema_type(Type::Integer).format(format).minimum(Some(0));
        let digits = ObjectBuilder::new().schema_type(Type::String).pattern(Some("^[0-9]{1,20}$"));
        let about =
            "Answers give a string from 2^53 on, and otherwise a number. Requests may use either.";
        OneOfBuilder::new().item(number).item(digits).description(Some(about)).into()
    }
}

impl utoipa::ToSchema for Exact {}

/// A field that holds such numbers.
pub trait Field: Sized {
    type Written: Serialize + de::DeserializeOwned;

    fn written(&self) -> Self::Written;
    fn read(written: Self::Written) -> Self;
}

impl Field for u64 {
    type Written = Exact;

    fn written(&self) -> Exact {
        Exact(*self)
    }

    fn read(written: Exact) -> Self {
        written.0
    }
}

impl Field for Option<u64> {
    type Written = Option<Exact>;

    fn written(&self) -> Self::Written {
        self.map(Exact)
    }

    fn read(written: Self::Written) -> Self {
        written.map(u64::read)
    }
}

impl Field for Vec<u64> {
    type Written = Vec<Exact>;

    fn written(&self) -> Self::Written {
        self.iter().map(u64::written).collect()
    }

    fn read(written: Self::Written) -> Self {
        written.into_iter().map(u64::read).collect()
    }
}

pub fn serialize<S: Serializer>(field: &impl Field, serializer: S) -> Result<S::Ok, S::Error> {
    field.written().serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>, F: Field>(deserializer: D) -> Result<F, D::Error> {
    F::Written::deserialize(deserializer).map(F::read)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn json_has_a_string_from_where_doubles_round_and_binary_encodings_are_those_of_u64() {
        let numbers = vec![0, MOST_AS_A_NUMBER, MOST_AS_A_NUMBER + 1, u64::MAX];
        let json = r#"[0,9007199254740991,"9007199254740992","18446744073709551615"]"#;
        assert_eq!(serde_json::to_string(&numbers.written()).unwrap(), json);
        for text in [json, &json.replace('"', "")] {
            assert_eq!(<Vec<u64> as Field>::read(serde_json::from_str(text).unwrap()), numbers);
        }
        let bytes = postcard::to_stdvec(&numbers).unwrap();
        assert_eq!(postcard::to_stdvec(&numbers.written()).unwrap(), bytes);
        assert_eq!(<Vec<u64> as Field>::read(postcard::from_bytes(&bytes).unwrap()), numbers);
    }

    #[test]
    fn what_is_rounded_or_out_of_range_is_refused() {
        for text in
            ["1e16", "1.5", "-1", r#""-1""#, r#""+1""#, r#""""#, r#""18446744073709551616""#]
        {
            let error = serde_json::from_str::<Exact>(text).err().expect(text).to_string();
            assert!(error.contains("a string of digits"), "{error}");
        }
    }
}
