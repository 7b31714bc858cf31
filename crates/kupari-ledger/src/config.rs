//! The configuration files of the ledger and its mirror.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use kupari_files::Address;
use kupari_types::Membership;
use kupari_types::crypto::SecretKeys;
use serde::{Deserialize, Serialize};

use crate::storage::{Paths, check_directory};

/// The contents of the ledger's TOML file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network's genesis file.
    pub genesis_file: PathBuf,
    /// The key file whose public key is the genesis file's `ledger_key`.
    pub key_file: PathBuf,
    /// Where the ledger keeps its state and recent blocks.
    pub data_directory: PathBuf,
    /// An existing directory for the record of settlements, which is the only data that grows. The
    /// default is `settlements` in `data_directory`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settlement_directory: Option<PathBuf>,
    /// Where the ledger serves HTTP, with and without TLS.
    pub listen_address: SocketAddr,
    /// The `mirror_listen_address` of the ledger's mirror. The ledger refuses to run without it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mirror_address: Option<Address>,
    /// Whether other machines may read without TLS, as a proxy that terminates TLS must.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_plaintext: bool,
    /// Has no effect. Earlier versions started a restore with it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ignore_views_until_ms: Option<u64>,
}

impl Config {
    /// Reads the file at `path` and the environment's settings. Resolves relative paths against the
    /// file's directory.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = kupari_files::read_config(path)?;
        let paths = [&mut config.genesis_file, &mut config.key_file, &mut config.data_directory];
        resolve_paths(path, paths.into_iter().chain(&mut config.settlement_directory));
        Ok(config)
    }

    /// Fails if the ledger would refuse to start. Writes nothing.
    pub fn validate(&self) -> Result<Membership> {
        self.get_mirror_address()?;
        check_paths(self.get_paths(), self.load_identity()?.0)
    }

    pub(crate) fn load_identity(&self) -> Result<(Membership, Arc<SecretKeys>)> {
        load_identity(&self.genesis_file, &self.key_file)
    }

    pub(crate) fn get_paths(&self) -> Paths<'_> {
        let settlement_directory = self.settlement_directory.as_deref();
        Paths { data_directory: &self.data_directory, settlement_directory }
    }

    pub(crate) fn get_mirror_address(&self) -> Result<Address> {
        self.mirror_address.clone().context(
            "the configuration has no mirror_address. The ledger stores each block on a second \
             machine before it publishes it: run kupari ledger mirror there, and set \
             mirror_address = \"HOST:PORT\". See docs/ledger.md",
        )
    }
}

/// The contents of the mirror's TOML file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MirrorConfig {
    /// The network's genesis file.
    pub genesis_file: PathBuf,
    /// A copy of the ledger's key file, which authenticates both ends of the link.
    pub key_file: PathBuf,
    /// Like [`Config::data_directory`], on another machine and storage system.
    pub data_directory: PathBuf,
    /// Like [`Config::settlement_directory`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settlement_directory: Option<PathBuf>,
    /// Where the mirror accepts the ledger's connection.
    pub mirror_listen_address: SocketAddr,
}

impl MirrorConfig {
    /// Like [`Config::load`].
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = kupari_files::read_config(path)?;
        let paths = [&mut config.genesis_file, &mut config.key_file, &mut config.data_directory];
        resolve_paths(path, paths.into_iter().chain(&mut config.settlement_directory));
        Ok(config)
    }

    /// Fails if the mirror would refuse to start. Writes nothing.
    pub fn validate(&self) -> Result<Membership> {
        check_paths(self.get_paths(), self.load_identity()?.0)
    }

    pub(crate) fn load_identity(&self) -> Result<(Membership, Arc<SecretKeys>)> {
        load_identity(&self.genesis_file, &self.key_file)
    }

    pub(crate) fn get_paths(&self) -> Paths<'_> {
        let settlement_directory = self.settlement_directory.as_deref();
        Paths { data_directory: &self.data_directory, settlement_directory }
    }
}

fn resolve_paths<'a>(config_file: &Path, paths: impl Iterator<Item = &'a mut PathBuf>) {
    let directory = config_file.parent().unwrap_or(config_file);
    paths.for_each(|path| *path = directory.join(&path));
}

fn check_paths(paths: Paths, membership: Membership) -> Result<Membership> {
    check_directory(paths.data_directory, membership.config.network_id())?;
    paths.check_settlement_directory().map(|()| membership)
}

/// Reads `genesis_file` and `key_file`, and checks that the key is the ledger's.
fn load_identity(genesis_file: &Path, key_file: &Path) -> Result<(Membership, Arc<SecretKeys>)> {
    let membership = Membership::new(kupari_files::read_json(genesis_file)?)
        .with_context(|| format!("invalid genesis file {}", genesis_file.display()))?;
    let keys = kupari_files::read_key_file(key_file)?;
    ensure!(
        keys.get_public_key() == membership.config.genesis().ledger_key,
        "key file {} does not match ledger_key in the genesis file",
        key_file.display()
    );
    Ok((membership, Arc::new(keys)))
}
