//! The tree of headers that a payer may sign.

use crate::search::has_bit;

/// Headers 1 and 2 conflict at index 1. Headers 3 and 4 are conflicting children of header 1.
/// Header 0 is the initial head.
pub const INDEXES: [u8; 5] = [0, 1, 1, 2, 2];
pub const PARENTS: [u8; 5] = [0, 0, 0, 1, 1];
/// By header, the bit set of that header and its ancestors.
pub const CHAINS: [u8; 5] = [0b1, 0b11, 0b101, 0b1011, 0b10011];

pub fn is_prefix(ancestor: u8, header: u8) -> bool {
    has_bit(CHAINS[header as usize], ancestor as usize)
}

pub fn get_index(header: u8) -> u8 {
    INDEXES[header as usize]
}

pub fn is_one_chain(header_set: u8) -> bool {
    CHAINS.iter().any(|chain| header_set & !chain == 0)
}
