//! Golden files of the current wire version, one for each variant of each message type.
//!
//! Unlike stored formats, these may change, together with `NEWEST_FORMAT_VERSION`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::rc::Rc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_protocol::api::{Request, RequestError, Response};
use kupari_protocol::{PeerMessage, SiblingMessage};
use kupari_types::encoding::{decode, encode};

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
    Some(directory.join(text.split(['(', ' ']).next()?).with_extension("bin"))
}

/// Returns the files in `directory` that no longer encode the variant of `T` that they name.
fn list_outdated_files<T: Message>(directory: &Path) -> Vec<PathBuf> {
    let is_outdated = |path: &PathBuf| {
        find_variant_path::<T>(directory, &fs::read(path).unwrap()).as_ref() != Some(path)
    };
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.filter(is_outdated).collect()
}

/// Replaces outdated files and adds missing ones, with the last of `samples`. A variant
/// that the simulator did not send gets zeros in every field.
fn update_files<T: Message>(directory: &Path, samples: Vec<Vec<u8>>) {
    list_outdated_files::<T>(directory).iter().for_each(|path| fs::remove_file(path).unwrap());
    let create_zeroed = |tag: u8| T::deserialize_reader(&mut [tag].chain(io::repeat(0))).ok();
    let zeroed_samples = (0..=u8::MAX).filter_map(create_zeroed).map(|message| encode(&message));
    let samples: BTreeMap<_, _> = (zeroed_samples.chain(samples))
        .filter_map(|bytes| Some((find_variant_path::<T>(directory, &bytes)?, bytes)))
        .collect();
    for (path, bytes) in samples.iter().filter(|(path, _)| !path.exists()) {
        fs::write(path, bytes).unwrap();
    }
}

fn check_files<T: Message>(type_name: &str, update_samples: Option<Vec<Vec<u8>>>) {
    let directory = Path::new(DIRECTORY).join(type_name);
    if let Some(samples) = update_samples {
        update_files::<T>(&directory, samples);
    }
    let paths = list_outdated_files::<T>(&directory);
    assert!(
        paths.is_empty(),
        "the wire format of {paths:?} changed; if that is intended, run `{UPDATE_COMMAND}`, and \
         raise NEWEST_FORMAT_VERSION unless its value is unreleased"
    );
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
    check_files::<PeerMessage>("PeerMessage", peer_corpus.map(list_samples));
    check_files::<SiblingMessage>("SiblingMessage", sibling_corpus.map(list_samples));
    let replication_samples = is_update.then(|| replication_samples.take());
    check_files::<kupari_replication::Message>("ReplicationMessage", replication_samples);
    check_files::<Request>("Request", is_update.then(Vec::new));
    check_files::<Response>("Response", is_update.then(Vec::new));
    check_files::<RequestError>("RequestError", is_update.then(Vec::new));
}
