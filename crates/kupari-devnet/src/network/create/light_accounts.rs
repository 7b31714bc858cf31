//! The keys, the configuration files and the applications of a new devnet's light accounts.

use std::ops::Range;
use std::path::Path;

use kupari_files::{Address, write_json, write_private_json};
use kupari_node::http::{ApiConfig, Scope, create_token};
use kupari_node::{Config, HostedAccount, LightHostConfig};
use kupari_types::Membership;
use kupari_types::crypto::SecretKeys;
use kupari_types::ledger::{LightApplication, LightRecord, get_min_light_bond};

use super::{Creator, GENESIS_FILE, create_server, get_listen_address, map_in_parallel};
use crate::Process;
use crate::network::light::{APPLICATIONS_FILE, NAME_PREFIX};
use crate::network::manifest::{LightHost, Member};
use crate::network::process::DATA_DIRECTORY;

/// The gateways in a light node's configuration.
const MAX_GATEWAY_COUNT: usize = 32;
const ACCOUNTS_FILE: &str = "accounts.json";

struct LightCreator<'a> {
    creator: &'a Creator<'a>,
    membership: &'a Membership,
    ledger_url: &'a str,
    gateways: &'a [Address],
}

impl Creator<'_> {
    /// Returns the accounts with a process of their own and the light hosts, which take one of `ports` each. Also
    /// writes the applications, for the ledger's host.
    pub(super) fn create_light_accounts(
        &self,
        mut ports: Range<u16>,
        membership: &Membership,
        ledger_url: &str,
        gateways: &[Address],
    ) -> anyhow::Result<(Vec<Member>, Vec<LightHost>)> {
        let creator = LightCreator { creator: self, membership, ledger_url, gateways };
        let numbers = Vec::from_iter((0..self.options.count_light_processes()).zip(&mut ports));
        let results =
            map_in_parallel(&numbers, |&(number, port)| creator.create_node(number, port));
        let (accounts, mut applications): (Vec<_>, Vec<_>) =
            results.into_iter().collect::<anyhow::Result<_>>()?;

        let hosts =
            Vec::from_iter(self.options.list_hosted_numbers().into_iter().enumerate().zip(ports));
        let results = map_in_parallel(&hosts, |((number, account_numbers), port)| {
            creator.create_host(*number, account_numbers.clone(), *port)
        });
        let (hosts, hosted_applications): (Vec<_>, Vec<_>) =
            results.into_iter().collect::<anyhow::Result<_>>()?;
        applications.extend(hosted_applications.into_iter().flatten());
        if !applications.is_empty() {
            let directory =
                self.options.resolve_directory(self.root, self.options.get_ledger_host());
            write_json(&directory.join(APPLICATIONS_FILE), &applications)?;
        }
        Ok((accounts, hosts))
    }
}

fn create_api_config(host: Option<&str>, port: u16) -> ApiConfig {
    let listen_address = get_listen_address(host, port);
    ApiConfig { listen_address, allow_plaintext: host.is_some(), ..ApiConfig::default() }
}

impl LightCreator<'_> {
    fn get_index(&self, number: usize) -> u16 {
        (self.creator.options.member_count + number) as u16
    }

    fn sign_application(
        &self,
        number: usize,
        keys: &SecretKeys,
        owner_keys: &SecretKeys,
    ) -> LightApplication {
        let record = LightRecord {
            name: format!("{NAME_PREFIX}{number}"),
            signing_key: keys.get_public_key(),
            owner_key: owner_keys.get_public_key(),
            deposit_minor: self.creator.options.get_deposit(self.get_index(number)),
            bond_minor: get_min_light_bond(self.membership.config.genesis()),
        };
        record.sign(self.membership, keys, owner_keys)
    }

    fn create_node(&self, number: usize, port: u16) -> anyhow::Result<(Member, LightApplication)> {
        let (Self { creator, gateways, .. }, Creator { root, options, .. }) = (self, self.creator);
        let (name, host) = (format!("{NAME_PREFIX}{number}"), options.find_light_machine(number));
        let (key_file, (token, token_record)) =
            (format!("{name}/node.key"), create_token("devnet", Scope::Admin));
        let rotated = gateways.iter().cycle().skip(number * MAX_GATEWAY_COUNT % gateways.len());
        let gateways = rotated.take(gateways.len().min(MAX_GATEWAY_COUNT)).cloned().collect();
        let config = Config {
            genesis_file: options.refer_to_root(root, "../..").join(GENESIS_FILE),
            key_file: options.refer_to_root(root, "../..").join(&key_file),
            api: ApiConfig { tokens: vec![token_record], ..create_api_config(host, port) },
            ..Config::for_light_node(name.clone(), self.ledger_url.to_owned(), gateways)
        };
        let directory = options.resolve_directory(root, host);
        let locate_process = |directory: &Path| Process::for_node(directory, &name, 0);
        let nodes = vec![create_server(&directory, options, locate_process, host, port, &config)?];
        let keys = creator.create_shared_key(&nodes, &key_file)?;
        let owner_keys = creator.create_shared_key(&nodes, &format!("{name}/owner.key"))?;
        let (index, key_file) =
            (self.get_index(number), options.refer_to_root(root, "").join(key_file));
        let account = Member { index, name, token, key_file, nodes, added_ports: None };
        creator.write_stamps(&account, self.membership)?;
        Ok((account, self.sign_application(number, &keys, &owner_keys)))
    }

    /// The owner keys of a light host's accounts are not stored.
    fn create_host(
        &self,
        number: usize,
        account_numbers: Range<usize>,
        port: u16,
    ) -> anyhow::Result<(LightHost, Vec<LightApplication>)> {
        let Creator { root, options, .. } = self.creator;
        let indexes = self.get_index(account_numbers.start)..self.get_index(account_numbers.end);
        let (mut accounts, mut tokens, mut applications) = (Vec::new(), Vec::new(), Vec::new());
        for account_number in account_numbers {
            let ([seed, owner_seed], (token, record)) =
                (rand::random::<[[u8; 32]; 2]>(), create_token("devnet", Scope::Admin));
            let [keys, owner_keys] = [&seed, &owner_seed].map(SecretKeys::from_seed);
            applications.push(self.sign_application(account_number, &keys, &owner_keys));
            let name = format!("{NAME_PREFIX}{account_number}");
            accounts.push(HostedAccount { name, seed, tokens: vec![record] });
            tokens.push(token);
        }
        let host = options.find_light_machine(number);
        let config = LightHostConfig {
            genesis_file: options.refer_to_root(root, "..").join(GENESIS_FILE),
            accounts_file: ACCOUNTS_FILE.into(),
            data_directory: DATA_DIRECTORY.into(),
            ledger_url: self.ledger_url.to_owned(),
            gateways: self.gateways.to_vec(),
            worker_threads: None,
            api: create_api_config(host, port),
        };
        let directory = options.resolve_directory(root, host);
        let locate_process = |directory: &Path| Process::for_light_host(directory, number);
        let server = create_server(&directory, options, locate_process, host, port, &config)?;
        write_private_json(&locate_process(&directory).directory.join(ACCOUNTS_FILE), &accounts)?;
        Ok((LightHost { server, indexes, tokens }, applications))
    }
}
