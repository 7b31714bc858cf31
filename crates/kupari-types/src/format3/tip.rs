//! Derives a header from its parent. Payers, endorsers and seals all use this one rule.

use super::{
    AncestorPeaks, Body, Header, MAX_PAYMENTS, MAX_ROWS, Row, RowLeaf, TotalsTrie, build_rows_tree,
};
use crate::header::get_first_index;
use crate::{AccountId, ChainTip, Digest, Generation, HeaderBody, MAX_GENERATION, get_generation};

/// The maximum `sequence_count` of a skip: a window of 16 full batches.
pub const MAX_SKIPPED_SEQUENCES: u32 = 16 * MAX_PAYMENTS;
/// The `sequence_count` of a seal: a window of skips, and a window of batches above them.
pub const SEAL_SEQUENCE_COUNT: u32 = 17 * MAX_SKIPPED_SEQUENCES;

/// The ledger state that a payer's rows are validated with. No field ever decreases, so a valid
/// batch stays valid.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The payee of withdrawals, which equals the genesis member count.
    pub withdrawal_payee: AccountId,
    /// The highest id that the ledger has assigned.
    pub max_account_id: AccountId,
    /// The maximum number of rows per batch. [`MAX_ROWS`] applies too.
    pub max_row_count: u32,
    /// The maximum number of nonzero totals, excluding the total of withdrawals.
    pub max_payee_count: u32,
}

/// The values that the author of a header chooses, besides `block_height`.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "Header and Body document the variants and fields")]
pub enum Content<'a> {
    Skip { sequence_count: u32, nonce: [u8; 16] },
    Empty,
    Seal { generation: Generation },
    Rows { rows: &'a [Row], details_root: Digest },
}

/// Why a header cannot extend a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ChainError {
    #[error("block_height is below the parent's")]
    BlockHeightDecreased,
    #[error("parent has no format 3 session, so the header must be a skip or a seal")]
    MissingSession,
    #[error("generation must exceed the parent's, and be at most {MAX_GENERATION}")]
    InvalidGeneration,
    #[error("body is a seal, which only the ledger creates")]
    UnexpectedSeal,
    #[error("rows need a Rows body, increasing valid payees, and amount >= payment_count >= 1")]
    InvalidRows,
    #[error("payee {} exceeds max_account_id", .0.0)]
    UnknownPayee(AccountId),
    #[error("{0} exceeds its limit")]
    LimitExceeded(&'static str),
    #[error("header differs from the values derived from its chain")]
    HeaderMismatch,
}

/// The end of a chain in any format, with the state that its next header depends on.
#[derive(Clone, Debug)]
pub struct Tip {
    /// For an empty or old-format chain, a placeholder with the fields that a child inherits.
    header: Header,
    is_format_3: bool,
    digest: Digest,
    peaks: AncestorPeaks,
    totals: TotalsTrie,
}

/// Returns the `pair_count` and the `outflow` of `pairs`.
fn summarize_pairs(pairs: &[(AccountId, u64)]) -> (u32, u128) {
    (pairs.len() as u32, pairs.iter().map(|&(_, total)| u128::from(total)).sum())
}

impl Tip {
    /// Returns the tip of an empty chain.
    pub fn new(payer: AccountId, network_id: Digest) -> Self {
        let header = Header {
            payer,
            index: 0,
            first_sequence: 1,
            sequence_count: 0,
            session: None,
            block_height: 0,
            previous: network_id,
            ancestor_count: 0,
            ancestors_root: Digest::default(),
            totals_root: Digest::default(),
            pair_count: 0,
            outflow: 0,
            body: Body::Seal { previous_index: 0 },
        };
        let (peaks, totals) = Default::default();
        Self { header, is_format_3: false, digest: network_id, peaks, totals }
    }

    /// Converts the tip of a chain in format 1 or 2.
    pub fn from_old_format(old_tip: &ChainTip) -> Self {
        let mut tip = Self::new(old_tip.payer, *old_tip.digest);
        let Some(parent) = old_tip.header else { return tip };
        let pairs: Vec<_> = (old_tip.totals.iter())
            .filter_map(|(payee, total)| (total > 0).then_some((payee, total)))
            .collect();
        tip.totals = tip.totals.with_pairs(&pairs).expect("pairs are sorted and nonzero");
        let header = &mut tip.header;
        (header.pair_count, header.outflow) = summarize_pairs(&pairs);
        (header.index, header.first_sequence) = (parent.index, parent.next_sequence());
        (header.block_height, header.previous) = (parent.block_height, parent.previous);
        header.body = match parent.body {
            HeaderBody::Seal { previous_index } => Body::Seal { previous_index },
            _ => Body::Empty,
        };
        // A seal is never an ancestor, so the range starts with the header that it sealed.
        if matches!(header.body, Body::Seal { previous_index: 1.. }) {
            tip.peaks = AncestorPeaks { leaf_count: 1, digests: vec![parent.previous] };
        }
        tip
    }

    /// Restores a tip from a certified or settled `header`, which must commit to `peaks` and `totals`.
    pub fn from_head(
        header: Header,
        peaks: AncestorPeaks,
        totals: TotalsTrie,
    ) -> Result<Self, ChainError> {
        if !peaks.matches_header(&header)
            || totals.root() != header.totals_root
            || summarize_pairs(&totals.list_pairs()) != (header.pair_count, header.outflow)
        {
            return Err(ChainError::HeaderMismatch);
        }
        Ok(Self { digest: header.compute_digest(), header, is_format_3: true, peaks, totals })
    }

    /// Returns the last header, unless the chain is empty or ends in an older format.
    pub fn header(&self) -> Option<&Header> {
        self.is_format_3.then_some(&self.header)
    }

    /// Returns the peaks over the last header's ancestors.
    pub fn peaks(&self) -> &AncestorPeaks {
        &self.peaks
    }

    /// Returns the totals after the last header.
    pub fn totals(&self) -> &TotalsTrie {
        &self.totals
    }

    /// Checks that a payer's `header` with `rows` extends this tip, apart from its signature, its
    /// funds and the existence of its block. Returns the tip after it.
    pub fn check_extension(
        &self,
        header: &Header,
        rows: &[Row],
        limits: &Limits,
    ) -> Result<Self, ChainError> {
        let content = match header.body {
            Body::Rows { details_root, .. } => Content::Rows { rows, details_root },
            _ if !rows.is_empty() => return Err(ChainError::InvalidRows),
            Body::Skip { nonce } => Content::Skip { sequence_count: header.sequence_count, nonce },
            Body::Empty => Content::Empty,
            Body::Seal { .. } => return Err(ChainError::UnexpectedSeal),
        };
        let child = self.derive_child(content, header.block_height, limits)?;
        (child.header == *header).then_some(child).ok_or(ChainError::HeaderMismatch)
    }

    /// Returns the tip after the only valid next header with `content` and `block_height`.
    pub fn derive_child(
        &self,
        content: Content,
        block_height: u64,
        limits: &Limits,
    ) -> Result<Self, ChainError> {
        use ChainError::LimitExceeded;
        let parent = &self.header;
        if block_height < parent.block_height {
            return Err(ChainError::BlockHeightDecreased);
        }
        let peaks = match parent.body {
            Body::Seal { .. } => self.peaks.clone(),
            _ => self.peaks.with_leaf(self.digest).ok_or(LimitExceeded("ancestor_count"))?,
        };
        let mut totals = self.totals.clone();
        let mut header = Header {
            index: self.derive_index(content)?,
            first_sequence: get_next_sequence(parent)?,
            sequence_count: 0,
            block_height,
            previous: self.digest,
            ancestor_count: peaks.leaf_count,
            ancestors_root: peaks.compute_root(),
            ..*parent
        };
        header.body = match content {
            Content::Skip { sequence_count, nonce } => {
                if sequence_count > MAX_SKIPPED_SEQUENCES {
                    return Err(LimitExceeded("sequence_count"));
                }
                header.sequence_count = sequence_count;
                header.session = Some(u128::from_le_bytes(nonce) as u64);
                Body::Skip { nonce }
            }
            Content::Seal { .. } => {
                (header.sequence_count, header.session) = (SEAL_SEQUENCE_COUNT, None);
                if let Body::Seal { .. } = parent.body {
                    header.previous = parent.previous;
                    parent.body
                } else {
                    Body::Seal { previous_index: parent.index }
                }
            }
            _ if parent.session.is_none() => return Err(ChainError::MissingSession),
            Content::Empty => Body::Empty,
            Content::Rows { rows, details_root } => {
                let leaves = self.derive_row_leaves(rows, limits)?;
                let rows_root = build_rows_tree(&leaves).ok_or(LimitExceeded("row_count"))?.root();
                // Fewer than 2^32 payees have a 64-bit total each, so these sums cannot overflow.
                for RowLeaf { row, total, .. } in &leaves {
                    header.sequence_count += row.payment_count;
                    header.pair_count += u32::from(*total == row.amount);
                    header.outflow += u128::from(row.amount);
                }
                let pairs: Vec<_> =
                    leaves.iter().map(|leaf| (leaf.row.payee, leaf.total)).collect();
                totals = totals.with_pairs(&pairs).ok_or(ChainError::InvalidRows)?;
                let has_withdrawals = totals.get_total(limits.withdrawal_payee) > 0;
                if header.pair_count - u32::from(has_withdrawals) > limits.max_payee_count {
                    return Err(LimitExceeded("pair_count"));
                }
                Body::Rows { row_count: rows.len() as u32, rows_root, details_root }
            }
        };
        header.totals_root = totals.root();
        get_next_sequence(&header)?;
        Ok(Self { digest: header.compute_digest(), header, is_format_3: true, peaks, totals })
    }

    /// Validates `rows` for the next batch, and returns the leaves of its `rows_root`.
    pub fn derive_row_leaves(
        &self,
        rows: &[Row],
        limits: &Limits,
    ) -> Result<Vec<RowLeaf>, ChainError> {
        if rows.len() > limits.max_row_count.min(MAX_ROWS) as usize {
            return Err(ChainError::LimitExceeded("row_count"));
        }
        let is_valid = |row: &Row| {
            ![self.header.payer, AccountId::ISSUER].contains(&row.payee)
                && (1..=row.amount).contains(&row.payment_count.into())
        };
        if !rows.is_sorted_by(|left, right| left.payee < right.payee) || !rows.iter().all(is_valid)
        {
            return Err(ChainError::InvalidRows);
        }
        let (mut leaves, mut first_offset) = (Vec::with_capacity(rows.len()), 0);
        for &row in rows {
            if row.payee > limits.max_account_id && row.payee != limits.withdrawal_payee {
                return Err(ChainError::UnknownPayee(row.payee));
            }
            if row.payment_count > MAX_PAYMENTS - first_offset {
                return Err(ChainError::LimitExceeded("sequence_count"));
            }
            let total = self.totals.get_total(row.payee).checked_add(row.amount);
            let total = total.ok_or(ChainError::LimitExceeded("total"))?;
            leaves.push(RowLeaf { row, first_offset, total });
            first_offset += row.payment_count;
        }
        Ok(leaves)
    }

    fn derive_index(&self, content: Content) -> Result<u64, ChainError> {
        let parent_generation = get_generation(self.header.index);
        match content {
            Content::Seal { generation } => (parent_generation + 1..=MAX_GENERATION)
                .contains(&generation)
                .then(|| get_first_index(generation))
                .ok_or(ChainError::InvalidGeneration),
            _ => (self.header.index.checked_add(1))
                .filter(|&index| get_generation(index) == parent_generation)
                .ok_or(ChainError::LimitExceeded("index")),
        }
    }
}

fn get_next_sequence(header: &Header) -> Result<u64, ChainError> {
    let next_sequence = header.first_sequence.checked_add(header.sequence_count.into());
    next_sequence.ok_or(ChainError::LimitExceeded("first_sequence + sequence_count"))
}
