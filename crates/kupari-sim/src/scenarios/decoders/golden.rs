//! Golden files of the wire format, one for each variant of each message type.
//!
//! Releases run side by side, so a file never changes. A new encoding takes a new variant.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::rc::Rc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_protocol::api::{Request, RequestError, Response};
use kupari_protocol::message::{CatchUpMessage, CutUpdate};
use kupari_protocol::scheduler::{Class, FrameHeader};
use kupari_protocol::{PeerMessage, SiblingMessage};
use kupari_types::encoding::{decode, encode};
use kupari_types::testing::TestNetwork;
use kupari_types::{AccountId, Cut, PackedBatches};

use super::{Corpus, record_traffic};

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures/wire");
const UPDATE_COMMAND: &str = "KUPARI_UPDATE_GOLDEN=1 cargo test --workspace --lib wire_format";

trait Message: BorshSerialize + BorshDeserialize + Debug {}

impl<T: BorshSerialize + BorshDeserialize + Debug> Message for T {}

/// Returns the file in `directory` for the variant that `bytes` encode, if they are a valid `T`.
fn find_variant_path<T: Message>(directory: &Path, bytes: &[u8]) -> Option<PathBuf> {
    let message = decode::<T>(bytes).ok().filter(|message| encode(message) == bytes)?;
    let text = format!("{message:?}");
    // A replication message is a struct with its variant in the field `body`.
    let text = if text.starts_with("Message {") { text.split_once("body: ")?.1 } else { &text };
    let extension = if text.contains("packed_batches: Some") { "packed.bin" } else { "bin" };
    Some(directory.join(text.split(['(', ' ']).next()?).with_extension(extension))
}

/// Returns the files in `directory` that no longer encode the variant of `T` that they name.
fn list_outdated_files<T: Message>(directory: &Path) -> Vec<PathBuf> {
    let is_outdated = |path: &PathBuf| {
        find_variant_path::<T>(directory, &fs::read(path).unwrap()).as_ref() != Some(path)
    };
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.filter(is_outdated).collect()
}

/// Returns, by file, the last of `samples` of each variant without a file. A variant that is not among them gets zeros
/// in every field.
fn list_missing_files<T: Message>(
    directory: &Path,
    samples: Vec<Vec<u8>>,
) -> BTreeMap<PathBuf, Vec<u8>> {
    let create_zeroed = |tag: u8| T::deserialize_reader(&mut [tag].chain(io::repeat(0))).ok();
    let zeroed_samples = (0..=u8::MAX).filter_map(create_zeroed).map(|message| encode(&message));
    (zeroed_samples.chain(samples))
        .filter_map(|bytes| Some((find_variant_path::<T>(directory, &bytes)?, bytes)))
        .filter(|(path, _)| !path.exists())
        .collect()
}

fn check_files<T: Message>(type_name: &str, update_samples: Option<Vec<Vec<u8>>>) {
    let directory = Path::new(DIRECTORY).join(type_name);
    if let Some(samples) = update_samples {
        for (path, bytes) in list_missing_files::<T>(&directory, samples) {
            fs::write(path, bytes).unwrap();
        }
    }
    let paths = list_outdated_files::<T>(&directory);
    assert!(paths.is_empty(), "the wire format of {paths:?} changed; add a variant instead");
    let paths = Vec::from_iter(list_missing_files::<T>(&directory, Vec::new()).into_keys());
    assert!(paths.is_empty(), "{paths:?} are missing; run `{UPDATE_COMMAND}`");
}

fn encode_packed_reply() -> Vec<u8> {
    let (network, payer) = (TestNetwork::new(4, 100), AccountId(1));
    let mut cut = Cut::new(&network.membership);
    let batches = [&[][..], &[(AccountId(2), 5)]]
        .map(|rows| (network.pay(&mut cut, payer, rows), cut.get_head(payer).unwrap().clone()));
    let packed =
        PackedBatches::new(batches.iter().map(|(batch, head)| (&**head, batch.payments())));
    let update = CutUpdate { packed_batches: Some(packed), ..CutUpdate::default() };
    encode(&PeerMessage::from(CatchUpMessage::CutReply(update)))
}

#[test]
fn frame_headers_have_their_released_bytes() {
    let create_chunk = |class| FrameHeader::Chunk { class, remaining_bytes: 0x0102_0304 };
    let cases = [
        (create_chunk(Class::Control), [0, 1, 2, 3, 4]),
        (create_chunk(Class::Bundles), [1, 1, 2, 3, 4]),
        (create_chunk(Class::Repair), [2, 1, 2, 3, 4]),
        (FrameHeader::Ping(0xF102_0304), [3, 0xF1, 2, 3, 4]),
        (FrameHeader::Ack { token: 0xF102_0304, wait_ms: 0 }, [4, 0xF1, 2, 3, 4]),
        (FrameHeader::Ack { token: 0x2_0304, wait_ms: 0 }, [4, 0, 2, 3, 4]),
        // Format version 9 adds this one.
        (FrameHeader::Ack { token: 0x2_0304, wait_ms: 0xABC }, [5, 0xAB, 0xC2, 3, 4]),
    ];
    for (header, bytes) in cases {
        assert_eq!((header.to_bytes(), FrameHeader::from_bytes(bytes)), (bytes, Some(header)));
    }
    let header = FrameHeader::Ack { token: 0xF102_0304, wait_ms: 7 };
    assert_eq!(header.to_bytes(), [4, 0xF1, 2, 3, 4], "a long token leaves no bits for the delay");
}

#[test]
fn wire_format_matches_the_golden_files() {
    let is_update = std::env::var_os("KUPARI_UPDATE_GOLDEN").is_some();
    // The corpus treats all replication messages as one variant.
    let replication_samples = Rc::new(RefCell::new(Vec::new()));
    let samples = replication_samples.clone();
    let observe_sibling = move |message: &SiblingMessage| {
        if let SiblingMessage::Replication(message) = message {
            samples.borrow_mut().extend(Some(encode(message)).filter(|bytes| bytes.len() < 1_000));
        }
    };
    let (peer_corpus, sibling_corpus) =
        is_update.then(|| record_traffic(observe_sibling).unwrap()).unzip();
    let list_samples = |corpus: Corpus| corpus.0.take().into_values().collect();
    let peer_samples =
        peer_corpus.map(list_samples).map(|it: Vec<_>| [it, vec![encode_packed_reply()]].concat());
    check_files::<PeerMessage>("PeerMessage", peer_samples);
    check_files::<SiblingMessage>("SiblingMessage", sibling_corpus.map(list_samples));
    let replication_samples = is_update.then(|| replication_samples.take());
    check_files::<kupari_replication::Message>("ReplicationMessage", replication_samples);
    check_files::<Request>("Request", is_update.then(Vec::new));
    check_files::<Response>("Response", is_update.then(Vec::new));
    check_files::<RequestError>("RequestError", is_update.then(Vec::new));
}
