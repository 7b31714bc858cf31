//! The unit of a network's amounts.

use std::fmt;
use std::str::FromStr;

use borsh::BorshSerialize;

/// An ISO 4217 code. Only the genesis file stores it; signatures cover it through the network id.
///
/// Parsing checks only the syntax, so a network keeps running if ISO withdraws its code.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub struct Currency([u8; 3]);

/// The text is not a currency code.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected an ISO 4217 code of three capital letters, such as EUR")]
pub struct CurrencySyntaxError;

impl Currency {
    /// The currency of a network that is created without one.
    pub const DEFAULT: Self = Self(*b"EUR");

    /// Returns the three capital letters.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("from_str accepts only ASCII")
    }
}

impl FromStr for Currency {
    type Err = CurrencySyntaxError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let code = <[u8; 3]>::try_from(text.as_bytes()).ok();
        code.filter(|letters| letters.iter().all(u8::is_ascii_uppercase))
            .map(Self)
            .ok_or(CurrencySyntaxError)
    }
}

impl fmt::Display for Currency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl fmt::Debug for Currency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

serde_plain::derive_serialize_from_display!(Currency);
serde_plain::derive_deserialize_from_fromstr!(Currency, "an ISO 4217 code");
