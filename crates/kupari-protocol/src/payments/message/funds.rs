//! What one member knows of another's funds.

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::AccountId;
use kupari_types::encoding::decode_member_list;

/// Everything that the sender knows to be paid to the receiver. It is not verifiable.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FundsReport {
    /// The sum of the receiver's deposits in the sender's latest ledger block.
    pub deposited: u128,
    /// The payers that have paid the receiver, each with that total in the sender's cut.
    #[borsh(deserialize_with = "decode_member_list")]
    pub certified_totals: Vec<(AccountId, u64)>,
    /// The totals that the sender's locks raise.
    #[borsh(deserialize_with = "decode_member_list")]
    pub locked_totals: Vec<(AccountId, u64)>,
}
