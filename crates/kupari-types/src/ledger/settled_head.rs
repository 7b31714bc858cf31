//! The ledger's statement of one payer's chain in a settlement, which shows when a payment settled.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{LedgerStatement, SettlementBlock};
use crate::header::get_first_index;
use crate::{AccountId, AncestorProof, Domain, Header, HeaderBody, get_generation};

/// The query of `GET /v1/settled-head`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SettledHeadQuery {
    /// The owner of the chain.
    pub payer: AccountId,
    /// Selects the first settlement whose head is beyond this sequence number.
    pub sequence: u64,
}

/// A payer's head in a matured cut.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SettledHead {
    /// The block in which the cut matured.
    pub block: SettlementBlock,
    /// The payer's first sequence number that was not in the previous settlement, or 0 if a restore has lost that.
    pub first_sequence: u64,
    /// The head.
    pub header: Header,
}

impl LedgerStatement for SettledHead {
    const DOMAIN: Domain = Domain::LedgerSettledHead;
}

impl SettledHead {
    /// Returns whether the previous settlement is lost, so that a payment may have settled before this one.
    pub fn follows_gap(&self) -> bool {
        self.first_sequence == 0
    }

    /// Returns whether this is the first settlement with the payments of `header`, because that is the head or
    /// `path` leads from it to the head. Unlike [`Self::has_settled`], this relies on no member's key.
    pub fn proves_ancestry(&self, header: &Header, path: Option<&AncestorProof>) -> bool {
        self.first_sequence <= header.first_sequence
            && path.map_or(self.header == *header, |path| {
                path.verify(header.compute_digest(), &self.header)
            })
    }

    /// Returns whether this is the first settlement with the payments of the `certified` header.
    ///
    /// The certified headers of one generation are on one chain, but a seal that timed out may have
    /// ended that chain before `certified`. So this is false unless the head shows where it ended.
    pub fn has_settled(&self, certified: &Header) -> bool {
        let head = &self.header;
        let last_index = match head.body {
            HeaderBody::Seal { previous_index } => previous_index,
            _ => head.index,
        };
        let is_in_chain = match (head.commitments, certified.commitments) {
            _ if get_generation(last_index) == certified.generation() => {
                certified.index <= last_index
            }
            // Every ancestor of the head is in its own generation, or was kept by the seal before that.
            (Some(later), Some(earlier))
                if head.generation() == certified.generation() + 1 && !head.is_seal() =>
            {
                let own_count = (head.index - get_first_index(head.generation())).saturating_sub(1);
                earlier.ancestor_count < later.ancestor_count.saturating_sub(own_count)
            }
            _ => false,
        };
        is_in_chain
            && head.payer == certified.payer
            && self.first_sequence <= certified.first_sequence
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Cut;
    use crate::testing::TestNetwork;

    const PAYER: AccountId = AccountId(0);

    #[test]
    fn path_proves_an_ancestor_but_not_its_rival_at_the_same_index() {
        let network = TestNetwork::new(4, 0);
        let pay = |cut: &mut Cut, amount| {
            network.pay(cut, PAYER, &[(AccountId(1), amount)]).header().clone()
        };
        let (mut cut, mut tree) = (Cut::new(&network.membership), crate::AncestorTree::default());
        tree.append_leaf(*network.pay(&mut cut, PAYER, &[]).digest());
        let rival = pay(&mut cut.clone(), 6);
        let [first, second, header] = [5; 3].map(|amount| pay(&mut cut, amount));
        [&first, &second].iter().for_each(|ancestor| tree.append_leaf(ancestor.compute_digest()));
        let (number, height, time_ms, block_digest, checkpoint_height) = Default::default();
        let block = SettlementBlock { number, height, time_ms, block_digest, checkpoint_height };
        let (head, path) =
            (SettledHead { block, first_sequence: 1, header }, tree.create_proof(1, 3));
        assert!(
            head.proves_ancestry(&first, path.as_ref()) && head.proves_ancestry(&head.header, None)
        );
        assert!(head.has_settled(&rival) && !head.proves_ancestry(&rival, path.as_ref()));
        assert!(!head.proves_ancestry(&first, None));
    }

    #[test]
    fn head_settles_neither_a_later_payment_nor_one_that_a_seal_has_omitted() {
        let network = TestNetwork::new(4, 0);
        let pay = |cut: &mut Cut| network.pay(cut, PAYER, &[(AccountId(1), 5)]).header().clone();
        let mut cut = Cut::new(&network.membership);
        let kept = pay(&mut cut);
        let omitted = pay(&mut cut.clone());
        let check_head = |cut: &Cut, first_sequence| {
            let (number, height, time_ms, block_digest, checkpoint_height) = Default::default();
            let block =
                SettlementBlock { number, height, time_ms, block_digest, checkpoint_height };
            let header = cut.get_head(PAYER).unwrap().header().clone();
            let head = SettledHead { block, first_sequence, header };
            let other_payer = Header { payer: AccountId(2), ..kept.clone() };
            assert!(!head.has_settled(&omitted) && !head.has_settled(&other_payer));
            head.has_settled(&kept)
        };
        assert!(check_head(&cut, 1) && !check_head(&cut, 2));
        cut.merge_entry(&network.create_seal(&cut.get_tip(PAYER), 1, 0));
        assert!(check_head(&cut, 1));
        network.pay(&mut cut, PAYER, &[]);
        for _ in 0..3 {
            assert!(check_head(&cut, 1));
            pay(&mut cut);
        }
    }
}
