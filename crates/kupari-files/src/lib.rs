//! The files that operators handle, shared by the node, the ledger and the command line.
//!
//! Every error names the file.

mod address_book;
mod config_file;
mod deny_list;
mod durability;
mod format_version;
mod formats;
mod height_store;
mod key_file;
mod open_file_limit;
mod registration;
mod roster_file;
mod staging;
pub mod table;

pub use address_book::{Address, AddressBook, MAX_REPLICA_COUNT, add_addresses};
pub use config_file::read_config;
pub use deny_list::{DenyList, DenyRule};
pub use durability::sync_parent;
pub use format_version::{FORMAT_FILE, declare_format_version, read_format_version};
pub use formats::{
    read_json, read_text, read_toml, rewrite_json, write_json, write_private_json, write_toml,
};
pub use height_store::{HeightStore, read_uptime, read_uptime_ms};
pub use key_file::{create_key_file, read_key_file, write_key_file};
pub use open_file_limit::raise_open_file_limit;
pub use registration::{
    NetworkTerms, Registration, assemble_network, find_currency_symbol, parse_currency,
};
pub use roster_file::{EncodedRoster, read_roster_file, write_roster_file};
pub use staging::{
    PRIVATE_MODE, PUBLIC_MODE, StagedFile, StagingDirectory, remove_abandoned_files, replace_file,
    rewrite_file,
};

/// The files that a running node reloads: where nodes are, and which of them to avoid.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Routes {
    /// The addresses of every member's nodes, in member and replica order.
    pub addresses: Vec<Vec<Address>>,
    /// The nodes with which nothing is exchanged.
    pub deny_list: DenyList,
    /// The published addresses of this member's own nodes, if they differ from `addresses`. They are tried second.
    pub published_siblings: Vec<Address>,
    /// The members that chose their own addresses. They are dialed only at public IP addresses, and in the kind
    /// of network that most of `founder_addresses` are in.
    pub public_members: kupari_types::MemberSet,
    /// Some addresses of other founders in the address book.
    pub founder_addresses: Vec<Address>,
}
