//! Deserializes the types that surround a payment, without a copy of its fields.
//!
//! `#[serde(flatten)]` and `#[serde(untagged)]` first copy the whole object, and an event has three such levels.

use std::borrow::Cow;
use std::fmt;
use std::marker::PhantomData;

use serde::Deserialize;
use serde::de::value::{BorrowedStrDeserializer, MapAccessDeserializer};
use serde::de::{DeserializeSeed, Deserializer, Error, IntoDeserializer, MapAccess, Visitor};

use super::{Event, Submission, WithTotal};
use crate::amount::minor_units;

/// The fields that a type has beside its flattened one.
trait OuterFields: Default {
    /// Reads the next value of `map` and returns true, if `key` is one of these fields.
    fn read_value<'de, A: MapAccess<'de>>(
        &mut self,
        key: &str,
        map: &mut A,
    ) -> Result<bool, A::Error>;
}

#[derive(Deserialize)]
struct Key<'a>(#[serde(borrow)] Cow<'a, str>);

/// The entries of `map` that `outer` does not take.
struct InnerMap<'a, A, Outer> {
    map: A,
    outer: &'a mut Outer,
}

impl<'de, A: MapAccess<'de>, Outer: OuterFields> MapAccess<'de> for InnerMap<'_, A, Outer> {
    type Error = A::Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(
        &mut self,
        seed: K,
    ) -> Result<Option<K::Value>, A::Error> {
        while let Some(Key(key)) = self.map.next_key()? {
            if !self.outer.read_value(&key, &mut self.map)? {
                return match key {
                    Cow::Borrowed(key) => seed.deserialize(BorrowedStrDeserializer::new(key)),
                    Cow::Owned(key) => seed.deserialize(key.into_deserializer()),
                }
                .map(Some);
            }
        }
        Ok(None)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, A::Error> {
        self.map.next_value_seed(seed)
    }
}

struct SplitVisitor<Outer, Inner>(PhantomData<(Outer, Inner)>);

impl<'de, Outer: OuterFields, Inner: Deserialize<'de>> Visitor<'de> for SplitVisitor<Outer, Inner> {
    type Value = (Outer, Inner);

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Self::Value, A::Error> {
        let mut outer = Outer::default();
        let inner =
            Inner::deserialize(MapAccessDeserializer::new(InnerMap { map, outer: &mut outer }))?;
        Ok((outer, inner))
    }
}

fn split_object<'de, Outer: OuterFields, Inner: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<(Outer, Inner), D::Error> {
    deserializer.deserialize_map(SplitVisitor(PhantomData))
}

/// Declares the [`OuterFields`] `$name`, and a method that returns their values or names a missing one.
macro_rules! define_outer_fields {
    ($name:ident { $($field:ident: $type:ty),+ }) => {
        #[derive(Default)]
        struct $name {
            $($field: Option<$type>),+
        }

        impl OuterFields for $name {
            fn read_value<'de, A: MapAccess<'de>>(&mut self, key: &str, map: &mut A) -> Result<bool, A::Error> {
                $(if key == stringify!($field) {
                    let is_new = self.$field.replace(map.next_value()?).is_none();
                    return if is_new { Ok(true) } else { Err(Error::duplicate_field(stringify!($field))) };
                })+
                Ok(false)
            }
        }

        impl $name {
            fn into_values<E: Error>(self) -> Result<($($type,)+), E> {
                Ok(($(self.$field.ok_or_else(|| E::missing_field(stringify!($field)))?,)+))
            }
        }
    };
}

#[derive(Deserialize)]
#[serde(transparent)]
struct MinorUnits(#[serde(with = "minor_units")] u64);

define_outer_fields!(EventFields { id: String, cursor: String, timestamp: jiff::Timestamp });
define_outer_fields!(TotalFields { total_minor: MinorUnits });
define_outer_fields!(SubmissionFields { replayed: bool });

impl<'de> Deserialize<'de> for Event {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (outer, data): (EventFields, _) = split_object(deserializer)?;
        let (id, cursor, timestamp) = outer.into_values()?;
        Ok(Self { id, cursor, timestamp, data })
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for WithTotal<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (outer, subject): (TotalFields, _) = split_object(deserializer)?;
        let (MinorUnits(total_minor),) = outer.into_values()?;
        Ok(Self { subject, total_minor })
    }
}

impl<'de> Deserialize<'de> for Submission {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (outer, payment): (SubmissionFields, _) = split_object(deserializer)?;
        let (replayed,) = outer.into_values()?;
        Ok(Self { payment, replayed })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fields_may_come_in_any_order_but_exactly_once() {
        let data = r#""data":{"total_minor":"9","payer":"a","payee":"b","first_sequence":1,
            "last_sequence":2,"amount_minor":"5","currency":"EUR","later_field":[1]}"#;
        let mut fields = [
            r#""\u0069d":"x""#,
            r#""cursor":"y""#,
            r#""timestamp":"2027-01-01T00:00:00Z""#,
            r#""type":"payment.missing_range""#,
            data,
        ];
        let parse_event =
            |fields: &[&str]| serde_json::from_str::<Event>(&format!("{{{}}}", fields.join(",")));
        let expected = parse_event(&fields).unwrap();
        assert_eq!(serde_json::to_value(&expected).unwrap()["data"]["total_minor"], "9");
        for _ in 0..fields.len() {
            fields.rotate_left(1);
            assert_eq!(parse_event(&fields).unwrap(), expected);
            assert!(parse_event(&fields[1..]).is_err());
            assert!(parse_event(&[&fields[..], &fields[..1]].concat()).is_err());
        }
    }
}
