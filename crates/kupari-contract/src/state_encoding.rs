//! The stored form of a [`ContractState`], which depends on its active format version.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::encoding::encode_extension;

use crate::ContractState;
use crate::v7::decode_suffix;

/// Encodes the fields in `version_3`, then those that later versions have appended, with `light` last. The fields in
/// `version_9` are present if that version is active. Until then, they must keep their default values.
macro_rules! implement_state_encoding {
    (version_3: [$($field:ident,)*], version_9: [$($extension:ident,)*],) => {
        impl BorshSerialize for ContractState {
            fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
                $(self.$field.serialize(writer)?;)*
                (&self.legacy_restore, &self.governance).serialize(writer)?;
                if self.governance.upgrade.is_version_9_active() {
                    $(self.$extension.serialize(writer)?;)*
                } else {
                    $(debug_assert!(
                        is_default(&self.$extension),
                        concat!(stringify!($extension), " is set before format version 9 is active"),
                    );)*
                }
                encode_extension(&self.light, writer)
            }
        }

        impl BorshDeserialize for ContractState {
            fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
                let mut state = Self {
                    $($field: BorshDeserialize::deserialize_reader(reader)?,)*
                    legacy_restore: decode_suffix(reader)?,
                    governance: decode_suffix(reader)?,
                    light: Default::default(),
                    $($extension: Default::default(),)*
                };
                if state.governance.upgrade.is_version_9_active() {
                    $(state.$extension = BorshDeserialize::deserialize_reader(reader)?;)*
                }
                state.light = decode_suffix(reader)?;
                Ok(state)
            }
        }
    };
}

implement_state_encoding! {
    version_3: [
        height,
        time_ms,
        block_digest,
        lineage,
        checkpoint_height,
        is_halted,
        forfeited,
        accounts,
        accepted,
        settlements,
    ],
    version_9: [
        sealed_rows,
        frozen_seals,
    ],
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
