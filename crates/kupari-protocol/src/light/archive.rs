//! A home gateway's copy of light accounts' outgoing batches, from which their payees get receipts, and they
//! themselves what a disk has lost.
//!
//! It is neither replicated nor trusted: an account has several, and readers verify everything. Each account has a
//! quota, beyond which its own oldest items are evicted. The keys of an account are:
//!
//! | After the account's id | Value |
//! |---|---|
//! | [`ITEMS`], index, 0 | The certified head or the seal at that index |
//! | [`ITEMS`], index, 1, digest | An upload |
//! | [`ROWS`], payee, the batch's next sequence number, digest | The key of that upload |
//! | [`USAGE`] | The bytes that the account uses |

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound::{Included, Unbounded};

use kupari_types::encoding::{decode, encode};
use kupari_types::{AccountId, Digest, Header, HeaderBody, Membership};

use super::message::{
    ChainItem, EncryptedPage, MAX_PAGE_LENGTH, Query, QueryReply, QuerySubject, ReplyBody, Upload,
};

const ITEMS: u8 = 0;
const ROWS: u8 = 1;
const USAGE: u8 = 2;
/// The quota for each payee that the account's bond permits.
const BYTES_PER_PAYEE: u64 = 16 << 10;
/// What an entry costs beyond its value.
const ENTRY_BYTES: u64 = 128;
/// A query reads at most this many entries, and stops at about this many bytes.
const MAX_SCAN_COUNT: usize = 4 * MAX_PAGE_LENGTH;
const MAX_SCAN_BYTES: usize = 2 << 20;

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

/// The work of an [`Effect::Archive`](crate::Effect::Archive).
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the fields are self-describing")]
pub enum ArchiveTask {
    /// Stores an unverified upload, or a head or seal of the member's cut.
    Store(ChainItem),
    /// Answers a query of the member `from`.
    Answer { from: AccountId, query: Query },
}

impl ArchiveTask {
    /// Runs the task. Returns the contents of an [`Input::ArchiveReply`](crate::Input::ArchiveReply), if it has one.
    pub fn run(
        self,
        membership: &Membership,
        store: &mut dyn ArchiveStore,
    ) -> io::Result<Option<(AccountId, QueryReply)>> {
        match self {
            Self::Store(item) => store_item(membership, store, item).map(|()| None),
            Self::Answer { from, query } => {
                let body = match query.subject {
                    QuerySubject::Receipts { payer, from_sequence } => {
                        let archive = Archive { store, payer };
                        ReplyBody::Receipts(archive.read_receipts(query.requester, from_sequence)?)
                    }
                    QuerySubject::Chain { from_index } => ReplyBody::Chain(
                        Archive { store, payer: query.requester }.read_chain(from_index)?,
                    ),
                };
                Ok(Some((from, query.create_reply(body))))
            }
        }
    }
}

fn get_header(item: &ChainItem) -> &Header {
    match item {
        ChainItem::Head(head) => head.header(),
        ChainItem::Upload(upload) => upload.batch.header(),
        ChainItem::Seal(entry) => entry.head.header(),
    }
}

fn store_item(
    membership: &Membership,
    store: &mut dyn ArchiveStore,
    item: ChainItem,
) -> io::Result<()> {
    let header = get_header(&item);
    let Some(record) = membership.registry.light().get(header.payer) else { return Ok(()) };
    let quota = record.get_payee_limit(membership.config.genesis()) * BYTES_PER_PAYEE;
    let mut archive = Archive { store, payer: header.payer };
    let usage_key = archive.create_key(USAGE, &[]);
    let mut usage = archive.get_value(&usage_key)?.map_or(Ok(0), |bytes| decode::<u64>(&bytes))?;
    if let ChainItem::Upload(upload) = &item
        && (archive.get_value(&archive.create_item_key(&item))?.is_some()
            || !upload.verify(membership))
    {
        return Ok(());
    }
    // A batch that a seal has executed may have no other certificate.
    if let (ChainItem::Seal(seal), &HeaderBody::Seal { previous_index }) = (&item, &header.body)
        && let Some(ChainItem::Upload(upload)) =
            archive.get_item(&archive.create_upload_key(previous_index, &header.previous))?
        && let Some(head) = seal.head.certify_previous(upload.batch.header())
    {
        archive.insert_item(&ChainItem::Head(head.into()), &mut usage)?;
    }
    archive.insert_item(&item, &mut usage)?;
    let prefix = archive.create_key(ITEMS, &[]);
    while usage > quota
        && let Some((key, _)) = archive.find_with_prefix(&prefix, &prefix)?
    {
        archive.remove_item(&key, &mut usage)?;
    }
    archive.store.set_value(&usage_key, Some(&encode(&usage)))
}

/// One account's part of a store.
struct Archive<'a> {
    store: &'a mut dyn ArchiveStore,
    payer: AccountId,
}

impl Archive<'_> {
    fn create_key(&self, table: u8, parts: &[&[u8]]) -> Vec<u8> {
        [&self.payer.0.to_be_bytes()[..], &[table], &parts.concat()].concat()
    }

    fn create_head_key(&self, index: u64) -> Vec<u8> {
        self.create_key(ITEMS, &[&index.to_be_bytes(), &[0]])
    }

    fn create_upload_key(&self, index: u64, digest: &Digest) -> Vec<u8> {
        self.create_key(ITEMS, &[&index.to_be_bytes(), &[1], &digest.0])
    }

    fn create_item_key(&self, item: &ChainItem) -> Vec<u8> {
        match item {
            ChainItem::Upload(it) => {
                self.create_upload_key(it.batch.header().index, it.batch.digest())
            }
            _ => self.create_head_key(get_header(item).index),
        }
    }

    fn list_row_keys(&self, item: &ChainItem) -> Vec<Vec<u8>> {
        let ChainItem::Upload(upload) = item else { return Vec::new() };
        let (batch, end) = (&upload.batch, upload.batch.header().next_sequence().to_be_bytes());
        let payees = batch.payments().iter().map(|row| row.payee.0.to_be_bytes());
        payees.map(|payee| self.create_key(ROWS, &[&payee, &end, &batch.digest().0])).collect()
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

    fn get_item(&self, key: &[u8]) -> io::Result<Option<ChainItem>> {
        self.get_value(key)?.map(|bytes| decode(&bytes)).transpose()
    }

    fn insert_item(&mut self, item: &ChainItem, usage: &mut u64) -> io::Result<()> {
        let (key, bytes, row_keys) =
            (self.create_item_key(item), encode(item), self.list_row_keys(item));
        self.remove_item(&key, usage)?;
        *usage += bytes.len() as u64 + (1 + row_keys.len() as u64) * ENTRY_BYTES;
        row_keys.iter().try_for_each(|row_key| self.store.set_value(row_key, Some(&key)))?;
        self.store.set_value(&key, Some(&bytes))
    }

    fn remove_item(&mut self, key: &[u8], usage: &mut u64) -> io::Result<()> {
        let Some(bytes) = self.get_value(key)? else { return Ok(()) };
        let row_keys = self.list_row_keys(&decode(&bytes)?);
        *usage =
            usage.saturating_sub(bytes.len() as u64 + (1 + row_keys.len() as u64) * ENTRY_BYTES);
        row_keys.iter().try_for_each(|row_key| self.store.set_value(row_key, None))?;
        self.store.set_value(key, None)
    }

    /// Passes the values with `prefix`, from `key` on, to `read_value`. That returns the bytes that it has read
    /// and an element of the page, if the value yields one.
    fn read_page<T>(
        &self,
        prefix: &[u8],
        mut key: Vec<u8>,
        mut read_value: impl FnMut(&[u8]) -> io::Result<(usize, Option<T>)>,
    ) -> io::Result<Vec<T>> {
        let (mut page, mut byte_count) = (Vec::new(), 0);
        for _ in 0..MAX_SCAN_COUNT {
            let Some((found, value)) = self.find_with_prefix(prefix, &key)? else { break };
            let (read_bytes, element) = read_value(&value)?;
            page.extend(element);
            (key, byte_count) = ([&found[..], &[0]].concat(), byte_count + read_bytes);
            if page.len() == MAX_PAGE_LENGTH || byte_count > MAX_SCAN_BYTES {
                break;
            }
        }
        Ok(page)
    }

    fn read_receipts(&self, payee: AccountId, from_sequence: u64) -> io::Result<EncryptedPage> {
        let prefix = self.create_key(ROWS, &[&payee.0.to_be_bytes()]);
        let key = [&prefix[..], &from_sequence.saturating_add(1).to_be_bytes()].concat();
        let mut receipts = self.read_page(&prefix, key, |upload_key| {
            let bytes = self.get_value(upload_key)?.unwrap_or_default();
            let ChainItem::Upload(upload) = decode(&bytes)? else { return Ok((0, None)) };
            Ok((bytes.len(), self.find_receipt(&upload, payee)?))
        })?;
        receipts.retain(|(receipt, _)| receipt.get_sequences().end > from_sequence);
        Ok(EncryptedPage { payer: self.payer, receipts, next_sequence: from_sequence })
    }

    fn find_receipt(
        &self,
        upload: &Upload,
        payee: AccountId,
    ) -> io::Result<Option<(kupari_types::Receipt, bytes::Bytes)>> {
        let header = upload.batch.header();
        Ok(match self.get_item(&self.create_head_key(header.index))? {
            Some(ChainItem::Head(head)) if head.header() == header => {
                upload.create_receipt(&head, payee)
            }
            _ => None,
        })
    }

    /// Omits the uploads that lost their index to another header.
    fn read_chain(&self, from_index: u64) -> io::Result<Vec<ChainItem>> {
        let mut certified = None::<Header>;
        self.read_page(&self.create_key(ITEMS, &[]), self.create_head_key(from_index), |bytes| {
            let item: ChainItem = decode(bytes)?;
            let header = get_header(&item);
            if !matches!(item, ChainItem::Upload(_)) {
                certified = Some(header.clone());
            }
            let is_void =
                certified.as_ref().is_some_and(|it| it.index == header.index && it != header);
            Ok((bytes.len(), (!is_void).then_some(item)))
        })
    }
}
