//! The assignment of a network's processes to several hosts.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::ensure;
use kupari_files::Address;
use serde::{Deserialize, Serialize};

use crate::{MemberGroup, NodeId};

pub(super) const HOSTS_DIRECTORY: &str = "hosts";
pub(super) const LOAD_DIRECTORY: &str = "load";

/// The hosts of a network. Members are assigned to the sites in turn, and a member's nodes to
/// different hosts of its site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The host of the ledger, and of the external members.
    pub ledger_host: String,
    /// The host of the ledger's mirror, unless that is `ledger_host`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mirror_host: Option<String>,
    /// The hosts of each site, as names or IPv4 addresses.
    pub sites: Vec<Vec<String>>,
    /// The hosts of the light accounts. Without any, those of `sites` run them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub light_machines: Vec<String>,
    /// The start of a range with two ports for the ledger and for each node. No lease is taken:
    /// the machine that creates the network cannot see the ports of the hosts.
    pub first_port: u16,
}

impl Layout {
    /// Returns the directory to copy to `host`, in a devnet that was created in `root`.
    pub fn get_host_directory(root: &Path, host: &str) -> PathBuf {
        root.join(HOSTS_DIRECTORY).join(host)
    }

    /// Returns the directory to copy to the load machines, in a devnet that was created in `root`.
    pub fn get_load_directory(root: &Path) -> PathBuf {
        root.join(LOAD_DIRECTORY)
    }

    /// Returns the ledger's hosts and those of the sites, once each.
    pub(super) fn list_hosts(&self) -> BTreeSet<&str> {
        self.sites
            .iter()
            .flatten()
            .chain([&self.ledger_host])
            .chain(&self.mirror_host)
            .chain(&self.light_machines)
            .map(String::as_str)
            .collect()
    }

    /// Returns the host of the light process or the light host with this `number`.
    pub(super) fn find_light_machine(&self, number: usize) -> &str {
        let hosts = match self.light_machines.is_empty() {
            true => Vec::from_iter(self.sites.iter().flatten()),
            false => Vec::from_iter(&self.light_machines),
        };
        hosts[number % hosts.len()]
    }

    /// Checks that each site can keep the `replica_count` nodes of a member apart.
    pub(super) fn validate(&self, replica_count: u8) -> anyhow::Result<()> {
        ensure!(!self.sites.is_empty(), "the layout has no host");
        for host in self.list_hosts() {
            // A host is also the name of a directory.
            let is_valid = !host.starts_with('.') && format!("{host}:1").parse::<Address>().is_ok();
            ensure!(is_valid, "host {host:?} is neither a name nor an IP address");
        }
        for hosts in &self.sites {
            ensure!(
                hosts.len() >= replica_count.into(),
                "the site of hosts {hosts:?} is too small for a member with {replica_count} nodes; check that each site has one spelling"
            );
        }
        Ok(())
    }

    /// Returns the members of each site. The sites are named `site-1` and so on, in their order.
    pub(crate) fn list_site_groups(&self, member_count: usize) -> Vec<MemberGroup> {
        let create_group = |site: usize| MemberGroup {
            name: format!("site-{}", site + 1),
            members: (0..member_count as u16).skip(site).step_by(self.sites.len()).collect(),
        };
        (0..self.sites.len()).map(create_group).collect()
    }

    /// Returns the host of `node`. The nodes of each replica index are spread evenly, so the
    /// leaders are too, whichever index leads.
    pub(super) fn find_host(&self, node: NodeId, max_replica_count: u8) -> &str {
        let member = usize::from(node.member);
        let hosts = &self.sites[member % self.sites.len()];
        let stride = hosts.len() / usize::from(max_replica_count);
        &hosts[(member / self.sites.len() + usize::from(node.replica) * stride) % hosts.len()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_layout(host_counts: &[usize]) -> Layout {
        let create_site = |(site, &host_count)| {
            (0..host_count).map(|index| format!("{site}-{index}.example")).collect()
        };
        let sites = host_counts.iter().enumerate().map(create_site).collect();
        Layout {
            ledger_host: "ledger.example".into(),
            mirror_host: None,
            light_machines: Vec::new(),
            sites,
            first_port: 10_000,
        }
    }

    #[test]
    fn nodes_of_a_member_share_a_site_but_no_host() {
        let layout = create_layout(&[3, 4, 50]);
        layout.validate(3).unwrap();
        let mut used_hosts = BTreeSet::new();
        for member in 0..300 {
            let hosts: BTreeSet<_> =
                (0..3).map(|replica| layout.find_host(NodeId::new(member, replica), 3)).collect();
            assert_eq!(hosts.len(), 3);
            assert!(hosts.iter().all(|host| host.starts_with(&format!("{}-", member % 3))));
            used_hosts.extend(hosts);
        }
        assert_eq!(used_hosts.len(), 57);
    }

    #[test]
    fn small_site_and_malformed_host_are_refused() {
        let error = create_layout(&[3, 2]).validate(3).unwrap_err();
        assert!(error.to_string().contains("too small"), "{error}");
        for host in ["http://a", ".."] {
            let layout = Layout { ledger_host: host.into(), ..create_layout(&[3]) };
            assert!(layout.validate(3).unwrap_err().to_string().contains(host));
        }
    }
}
