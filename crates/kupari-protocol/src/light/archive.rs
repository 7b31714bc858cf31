//! A home gateway's copy of light accounts' outgoing batches, from which their payees get receipts, and they
//! themselves what a disk has lost.
//!
//! It is not trusted: an account has several, and readers verify everything. Each account has a quota, beyond
//! which its own oldest items are evicted.
//!
//! An upload arrives before its certificate. Every task brings the payer's head in the member's cut, so the next
//! upload or the first query adds that certificate, and a batch costs one write. The keys of an account are:
//!
//! | After the account's id | Value |
//! |---|---|
//! | [`ITEMS`], index, digest | A [`ChainItem`] |
//! | [`ROWS`], payee, the batch's next sequence number | The key of the certified item with that row |
//! | [`SUMMARY`] | A [`Summary`] |

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound::{Included, Unbounded};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::{LIGHT_WINDOW, LightRecord};
use kupari_types::{AccountId, Digest, Head, HeaderBody, Membership, get_first_index};

use super::index_ranges::IndexRanges;
use super::message::{
    ChainItem, EncryptedPage, MAX_PAGE_LENGTH, Query, QueryReply, QuerySubject, ReplyBody,
    StoreAck, StoreRequest,
};

const ITEMS: u8 = 0;
const ROWS: u8 = 1;
const SUMMARY: u8 = 2;
/// The quota for each payee that the account's bond permits.
const BYTES_PER_PAYEE: u64 = 16 << 10;
/// What an entry costs beyond its value.
const ENTRY_BYTES: u64 = 128;
/// A query stops at about this many bytes.
const MAX_SCAN_BYTES: usize = 2 << 20;

/// Returns the bytes that an archive keeps for the account with `record`.
pub(super) fn get_quota(membership: &Membership, record: &LightRecord) -> u64 {
    record.get_payee_limit(membership.config.genesis()) * BYTES_PER_PAYEE
}

/// An ordered map of byte strings.
pub trait ArchiveStore {
    /// Returns the first entry whose key is at least `key`.
    fn find_next(&self, key: &[u8]) -> io::Result<Option<(Vec<u8>, Vec<u8>)>>;
    /// Sets the value of `key`, or removes it.
    fn set_value(&mut self, key: &[u8], value: Option<&[u8]>) -> io::Result<()>;
}

impl ArchiveStore for BTreeMap<Vec<u8>, Vec<u8>> {
    fn find_next(&self, key: &[u8]) -> io::Result<Option<(Vec<u8>, Vec<u8>)>> {
        let mut entries = self.range::<[u8], _>((Included(key), Unbounded));
        Ok(entries.next().map(|(key, value)| (key.clone(), value.clone())))
    }

    fn set_value(&mut self, key: &[u8], value: Option<&[u8]>) -> io::Result<()> {
        match value {
            Some(value) => self.insert(key.to_vec(), value.to_vec()),
            None => self.remove(key),
        };
        Ok(())
    }
}

/// The work of an [`Effect::Archive`](crate::Effect::Archive). `head` is that of the payer in the member's cut.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are self-describing")]
pub enum ArchiveTask {
    /// Stores the items of an unverified `request`, and acknowledges that to the member `from`, if any.
    Store { from: Option<AccountId>, request: Arc<StoreRequest>, head: Option<Arc<Head>> },
    /// Answers a query of the member `from`.
    Answer { from: AccountId, query: Query, head: Option<Arc<Head>> },
}

impl ArchiveTask {
    /// Returns whether the store must be synced before the result of [`ArchiveTask::run`] is passed on.
    pub fn needs_sync(&self) -> bool {
        matches!(self, Self::Store { .. })
    }

    /// Runs the task. Returns the contents of an [`Input::ArchiveReply`](crate::Input::ArchiveReply), if it has one.
    pub fn run(
        self,
        membership: &Membership,
        store: &mut dyn ArchiveStore,
    ) -> io::Result<Option<(AccountId, QueryReply)>> {
        let (payer, items, head) = match &self {
            Self::Store { request, .. } if !request.verify(membership) => return Ok(None),
            Self::Store { request, head, .. } => (request.payer, &request.items[..], head),
            Self::Answer { query, head, .. } => (query.get_payer(), &[][..], head),
        };
        let Some(record) = membership.registry.light().get(payer) else { return Ok(None) };
        let mut archive = Archive { store, payer, summary: Summary::default() };
        archive.store_items(items, head.as_deref(), get_quota(membership, record))?;
        Ok(match self {
            Self::Store { from, request, .. } => from.map(|from| {
                let (nonce, ranges) = (request.nonce, archive.summary.ranges);
                let body = ReplyBody::Stored(StoreAck { nonce, ranges, signature: None });
                // The leader names the source, when it signs.
                (from, QueryReply { source: from, requester: payer, body })
            }),
            Self::Answer { from, query, .. } => {
                let body = match query.subject {
                    QuerySubject::Receipts { from_sequence, .. } => {
                        ReplyBody::Receipts(archive.read_receipts(query.requester, from_sequence)?)
                    }
                    QuerySubject::Chain { from_index } => {
                        ReplyBody::Chain(archive.read_chain(from_index)?)
                    }
                };
                Some((from, query.create_reply(body)))
            }
        })
    }
}

impl Query {
    /// Returns the account whose batches are asked for.
    pub(super) fn get_payer(&self) -> AccountId {
        match self.subject {
            QuerySubject::Receipts { payer, .. } => payer,
            QuerySubject::Chain { .. } => self.requester,
        }
    }
}

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Summary {
    used_bytes: u64,
    /// The indexes from each certified item down to its anchor, and the evicted ones.
    ranges: IndexRanges,
}

/// One account's part of a store.
struct Archive<'a> {
    store: &'a mut dyn ArchiveStore,
    payer: AccountId,
    summary: Summary,
}

impl Archive<'_> {
    fn create_key(&self, table: u8, parts: &[&[u8]]) -> Vec<u8> {
        [&self.payer.0.to_be_bytes()[..], &[table], &parts.concat()].concat()
    }

    fn create_item_key(&self, index: u64, digest: &Digest) -> Vec<u8> {
        self.create_key(ITEMS, &[&index.to_be_bytes(), &digest.0])
    }

    /// An item without a certificate yields no receipt, and so has none.
    fn list_row_keys(&self, item: &ChainItem) -> Vec<Vec<u8>> {
        let batch = &item.upload.batch;
        let end = batch.header().next_sequence().to_be_bytes();
        let rows = batch.payments().iter().filter(|_| item.head.is_some());
        rows.map(|row| self.create_key(ROWS, &[&row.payee.0.to_be_bytes(), &end])).collect()
    }

    fn find_with_prefix(
        &self,
        prefix: &[u8],
        key: &[u8],
    ) -> io::Result<Option<(Vec<u8>, Vec<u8>)>> {
        Ok(self.store.find_next(key)?.filter(|(found, _)| found.starts_with(prefix)))
    }

    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.store.find_next(key)?.filter(|(found, _)| found == key).map(|(_, value)| value))
    }

    fn get_item(&self, index: u64, digest: &Digest) -> io::Result<Option<ChainItem>> {
        self.get_value(&self.create_item_key(index, digest))?.map(|it| decode(&it)).transpose()
    }

    fn find_item(&self, from_index: u64) -> io::Result<Option<ChainItem>> {
        let key = self.create_item_key(from_index, &Digest::default());
        let entry = self.find_with_prefix(&self.create_key(ITEMS, &[]), &key)?;
        entry.map(|(_, bytes)| decode(&bytes)).transpose()
    }

    /// Writes or removes the entries of `item`.
    fn set_item(&mut self, item: &ChainItem, is_present: bool) -> io::Result<()> {
        let (batch, bytes, row_keys) = (&item.upload.batch, encode(item), self.list_row_keys(item));
        let key = self.create_item_key(batch.header().index, batch.digest());
        let byte_count = bytes.len() as u64 + (1 + row_keys.len() as u64) * ENTRY_BYTES;
        self.summary.used_bytes = match is_present {
            true => self.summary.used_bytes + byte_count,
            false => self.summary.used_bytes.saturating_sub(byte_count),
        };
        for row_key in row_keys {
            self.store.set_value(&row_key, is_present.then_some(&key))?;
        }
        self.store.set_value(&key, is_present.then_some(&bytes))
    }

    fn store_items(
        &mut self,
        items: &[ChainItem],
        head: Option<&Head>,
        quota: u64,
    ) -> io::Result<()> {
        let summary_key = self.create_key(SUMMARY, &[]);
        let stored = self.get_value(&summary_key)?.map(|bytes| decode(&bytes)).transpose()?;
        let earlier: Summary = stored.unwrap_or_default();
        self.summary = earlier.clone();
        for ChainItem { upload, head } in items {
            if self.get_item(upload.batch.header().index, upload.batch.digest())?.is_none() {
                self.set_item(&ChainItem { upload: upload.clone(), head: None }, true)?;
            }
            head.iter().try_for_each(|head| self.certify_items(head))?;
        }
        head.into_iter().try_for_each(|head| self.certify_items(head))?;
        while self.summary.used_bytes > quota
            && let Some(oldest) = self.find_item(0)?
        {
            self.set_item(&oldest, false)?;
            self.summary.ranges.insert(0, oldest.upload.batch.header().index);
        }
        if self.summary != earlier {
            self.store.set_value(&summary_key, Some(&encode(&self.summary)))?;
        }
        Ok(())
    }

    /// Gives a certificate to the item of `head`, and to its ancestors that have none of their own.
    fn certify_items(&mut self, head: &Head) -> io::Result<()> {
        if let Some(item) = self.get_item(head.header().index, &head.header().compute_digest())?
            && !self.certify_item(item, head)?
        {
            return Ok(());
        }
        let mut child = head.clone();
        while let Some(item) = self.get_item(get_parent_index(&child), &child.header().previous)?
            && let signed = item.upload.batch.signed()
            && let Some(parent) = (child.certify_previous(&signed.header))
                .or_else(|| child.certify_parent(&signed.header, signed.signature))
            && self.certify_item(item, &parent)?
        {
            child = parent;
        }
        Ok(())
    }

    /// Returns false if `item` has a certificate already.
    fn certify_item(&mut self, item: ChainItem, head: &Head) -> io::Result<bool> {
        if item.head.is_some() {
            return Ok(false);
        }
        self.set_item(&item, false)?;
        let (anchor_index, header) = (item.upload.anchor_index, head.header());
        self.set_item(&ChainItem { head: Some(Arc::new(head.clone())), ..item }, true)?;
        self.summary.ranges.insert(anchor_index, header.index);
        // Only skips lie above the anchor. A seal drops at most a window of them, so no head will name an earlier one.
        let first_index = get_first_index(header.generation()).max(anchor_index + 1);
        let end_index = header.index.saturating_sub(LIGHT_WINDOW as u64);
        while first_index < end_index
            && let Some(skip) = self.find_item(first_index)?
            && skip.upload.batch.header().index < end_index
        {
            self.set_item(&skip, false)?;
        }
        Ok(true)
    }

    /// Returns the items with `prefix` from `key` on. `read_item` maps each value to the encoding of its item.
    fn read_page(
        &self,
        prefix: &[u8],
        mut key: Vec<u8>,
        read_item: impl Fn(Vec<u8>) -> io::Result<Vec<u8>>,
    ) -> io::Result<Vec<ChainItem>> {
        let (mut page, mut byte_count) = (Vec::new(), 0);
        while page.len() < MAX_PAGE_LENGTH
            && byte_count <= MAX_SCAN_BYTES
            && let Some((found, value)) = self.find_with_prefix(prefix, &key)?
        {
            let bytes = read_item(value)?;
            page.push(decode(&bytes)?);
            (key, byte_count) = ([&found[..], &[0]].concat(), byte_count + bytes.len());
        }
        Ok(page)
    }

    fn read_receipts(&self, payee: AccountId, from_sequence: u64) -> io::Result<EncryptedPage> {
        let prefix = self.create_key(ROWS, &[&payee.0.to_be_bytes()]);
        let key = [&prefix[..], &from_sequence.saturating_add(1).to_be_bytes()].concat();
        let items =
            self.read_page(&prefix, key, |key| Ok(self.get_value(&key)?.unwrap_or_default()))?;
        let create_receipt = |it: &ChainItem| it.upload.create_receipt(it.head.as_ref()?, payee);
        let mut receipts = Vec::from_iter(items.iter().filter_map(create_receipt));
        receipts.retain(|(receipt, _)| receipt.get_sequences().end > from_sequence);
        Ok(EncryptedPage {
            payer: self.payer,
            from_sequence,
            receipts,
            next_sequence: from_sequence,
        })
    }

    fn read_chain(&self, from_index: u64) -> io::Result<Vec<ChainItem>> {
        let key = self.create_item_key(from_index, &Digest::default());
        self.read_page(&self.create_key(ITEMS, &[]), key, Ok)
    }
}

fn get_parent_index(head: &Head) -> u64 {
    match head.header().body {
        HeaderBody::Seal { previous_index } => previous_index,
        _ => head.header().index.saturating_sub(1),
    }
}
