//! Totals as they were decoded. A pair may take one byte here, but takes 16 in a trie, and building that is slow.
//! So the trie is built on first use, which for untrusted totals follows the check of their head.

use std::sync::OnceLock;

use super::trie::{Pair, TotalsTrie};
use crate::encoding::read_varint;
use crate::{AccountId, MAX_LIGHT_ACCOUNT_COUNT, MAX_MEMBER_COUNT};

#[derive(Debug)]
pub(super) struct EncodedTotals {
    /// Well-formed, and so the only encoding of these totals in their form.
    bytes: Vec<u8>,
    /// The number of totals in `bytes`, zero or not, unless they are sparse.
    dense_count: Option<u32>,
    trie: OnceLock<TotalsTrie>,
}

impl EncodedTotals {
    /// Returns `None` if `bytes` are malformed or have too many totals. It allocates nothing.
    pub fn new(bytes: Vec<u8>, is_sparse: bool) -> Option<Self> {
        let end_id = parse_pairs(&bytes, is_sparse, drop)?;
        let dense_count = (!is_sparse).then_some(end_id as u32);
        Some(Self { bytes, dense_count, trie: OnceLock::new() })
    }

    pub fn dense_count(&self) -> Option<u32> {
        self.dense_count
    }

    /// Calls `visit` with every payee and its total, in increasing order, without building the trie.
    pub fn visit_pairs(&self, visit: impl FnMut(Pair)) {
        parse_pairs(&self.bytes, self.dense_count.is_none(), visit);
    }

    /// Returns the encoding, if it is in the form that `dense_count` selects.
    pub fn find_bytes(&self, dense_count: Option<u32>) -> Option<&[u8]> {
        (self.dense_count == dense_count).then_some(&self.bytes)
    }

    pub fn evaluate(&self) -> &TotalsTrie {
        self.trie.get_or_init(|| {
            let mut pairs = Vec::new();
            self.visit_pairs(|pair| pairs.push(pair));
            TotalsTrie::from_pairs(pairs)
        })
    }
}

/// Calls `visit` with each nonzero total in `input`. Returns the id after its last payee.
fn parse_pairs(mut input: &[u8], is_sparse: bool, mut visit: impl FnMut(Pair)) -> Option<u64> {
    let mut id = 0_u64;
    for _ in 0..=MAX_MEMBER_COUNT + usize::from(is_sparse) * MAX_LIGHT_ACCOUNT_COUNT {
        if input.is_empty() {
            break;
        }
        let mut total = read_varint(&mut input)?;
        if total == 0 && is_sparse {
            id = read_varint(&mut input)?.checked_add(id + 1)?;
            total = read_varint(&mut input).filter(|&total| total > 0)?;
        }
        let payee = AccountId(id.try_into().ok()?);
        if total > 0 {
            visit((payee, total));
        }
        id += 1;
    }
    input.is_empty().then_some(id)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::super::{LazyTrie, SPARSE_MARKER, Totals};
    use super::*;
    use crate::encoding::{decode, encode};
    use crate::ledger::FraudProof;
    use crate::testing::TestNetwork;
    use crate::{CertificateVerifier, Cut, CutEntry};

    fn is_expanded(totals: &Totals) -> bool {
        !matches!(&totals.trie, LazyTrie::Encoded(encoded) if encoded.trie.get().is_none())
    }

    #[test]
    fn decoded_totals_are_expanded_only_when_needed() {
        let sparse = encode(&(SPARSE_MARKER, vec![1_u8; 5_000]));
        for bytes in [sparse, encode(&vec![1_u8; MAX_MEMBER_COUNT])] {
            let [totals, other] = [(); 2].map(|()| decode::<Totals>(&bytes).unwrap());
            assert_eq!(totals.iter().len(), totals.count_pairs());
            assert!(totals == other && encode(&totals) == bytes && !is_expanded(&totals));
            let rebuilt = other.with_payments(&Default::default()).unwrap();
            assert!(totals == rebuilt && encode(&rebuilt) == bytes && is_expanded(&totals));
            assert!(totals.iter().eq(rebuilt.iter()));
            assert_eq!(encode(&totals.into_sparse()), encode(&rebuilt.into_sparse()));
        }
    }

    #[test]
    fn totals_whose_number_no_certificate_covers_are_rejected_without_expansion() {
        let (network, payer, pair_count) = (TestNetwork::new(4, 100), AccountId(0), 5_000);
        let membership = &network.membership;
        let (mut cut, verifier) =
            (Cut::new(membership), &mut CertificateVerifier::new(membership.clone(), 1));
        let bytes = encode(&(SPARSE_MARKER, vec![1_u8; pair_count as usize]));
        for is_header_forged in [false, true] {
            let entries = [(); 2].map(|()| {
                network.pay(&mut cut, payer, &[(AccountId(1), 1)]);
                let mut entry =
                    CutEntry { totals: decode(&bytes).unwrap(), ..cut.get_entry(payer).unwrap() };
                if is_header_forged {
                    let header = &mut Arc::make_mut(&mut entry.head).certified.header;
                    header.commitments.as_mut().unwrap().pair_count = pair_count;
                }
                entry
            });
            let proof = FraudProof::ShrunkTotals(entries.clone().into());
            assert!(proof.verify(membership, verifier).is_err());
            assert!(entries.iter().all(|entry| entry.verify(membership, verifier).is_err()));
            assert!(entries.iter().all(|entry| !is_expanded(&entry.totals)));
        }
    }
}
