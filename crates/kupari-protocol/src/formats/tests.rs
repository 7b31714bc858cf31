use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::encoding::{decode, encode};

use super::*;

define_tagged_enum! {
    #[derive(Debug, PartialEq)]
    enum First {
        Unit = 9,
        Tuple(u8) = 2,
    }
}

define_tagged_enum! {
    #[derive(Debug, PartialEq)]
    enum Second {
        Named { value: u8 } = 5,
    }
}

define_tagged_union! {
    #[derive(PartialEq)]
    enum Union {
        First(First),
        Second(Second),
    }
}

#[test]
fn union_is_encoded_as_the_explicit_tag_and_the_fields() {
    let cases: [(Union, &[u8]); 3] = [
        (First::Unit.into(), &[9]),
        (First::Tuple(7).into(), &[2, 7]),
        (Second::Named { value: 7 }.into(), &[5, 7]),
    ];
    for (value, bytes) in cases {
        assert_eq!(encode(&value), bytes);
        assert_eq!(decode::<Union>(bytes).unwrap(), value);
    }
    assert!(decode::<Union>(&[0]).is_err());
}

#[test]
fn duplicate_tag_is_detected() {
    assert!(are_tags_unique(&[&[0, 255], &[], &[1]]));
    assert!(!are_tags_unique(&[&[0, 255], &[], &[1, 255]]));
}

#[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct OldCounter(u8);

#[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct Counter(u64);

impl Section for OldCounter {
    const NAME: &str = "counter";
    const VERSION: u32 = 1;
}

impl Section for Counter {
    const NAME: &str = "counter";
    const VERSION: u32 = 2;

    fn migrate(_: u32, bytes: &mut &[u8]) -> io::Result<Self> {
        Ok(Self(OldCounter::deserialize(bytes)?.0.into()))
    }
}

#[test]
fn earlier_section_is_migrated_and_later_section_is_refused() {
    let mut buffer = Vec::new();
    write_section(&mut buffer, &OldCounter(7));
    write_section(&mut buffer, &Counter(8));
    let bytes = &mut buffer.as_slice();
    assert_eq!(read_section::<Counter>(bytes).unwrap(), Counter(7));
    assert_eq!(
        read_section::<OldCounter>(bytes).unwrap_err().to_string(),
        "cannot read snapshot section counter: found version 2, expected 1"
    );
}
