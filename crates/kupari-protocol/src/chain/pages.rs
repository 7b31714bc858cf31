//! The heads of a peer's cut that arrive in several answers.
//!
//! A page alone may be insolvent, because its payers' funds are in another. The member applies what it can, and
//! keeps the rest until an answer has every payer.

use std::collections::BTreeMap;

use kupari_types::{AccountId, Cut, CutEntry};

use super::verified::Verified;

#[derive(Default)]
pub(crate) struct Pages {
    /// At most one per payer.
    entries: BTreeMap<AccountId, Verified<CutEntry>>,
}

impl Pages {
    /// Iterates over the heads that the next request need not ask for.
    pub fn iter_indexes(&self) -> impl Iterator<Item = (AccountId, u64)> {
        self.entries.iter().map(|(&payer, entry)| (payer, entry.head.header().index))
    }

    /// Returns whether `entry` is later than the kept one of its payer.
    pub fn is_new(&self, entry: &CutEntry) -> bool {
        let kept = self.entries.get(&entry.payer());
        kept.is_none_or(|kept| kept.head.header().index < entry.head.header().index)
    }

    /// Returns `entries` with the kept ones, in payer order. They stay kept if the answer `is_partial`.
    pub fn add_page(
        &mut self,
        cut: &Cut,
        entries: Vec<Verified<CutEntry>>,
        is_partial: bool,
    ) -> Vec<Verified<CutEntry>> {
        self.entries.retain(|&payer, entry| entry.head.header().index > cut.get_index(payer));
        for entry in entries {
            if self.is_new(&entry) {
                self.entries.insert(entry.payer(), entry);
            }
        }
        match is_partial {
            true => self.entries.values().cloned().collect(),
            false => std::mem::take(&mut self.entries).into_values().collect(),
        }
    }
}
