//! The ledger's two processes.

use anyhow::{Context, ensure};
use kupari_files::{read_toml, write_toml};
use rustix::process::Signal;

use super::manifest::Manifest;
use super::{Devnet, Process, create, ports};

/// One of the ledger's two processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LedgerRole {
    /// Produces blocks and serves clients.
    Primary,
    /// Stores the second copy.
    Mirror,
}

impl Devnet {
    /// Returns the files and the pid of the ledger.
    pub fn get_ledger_process(&self) -> Process {
        Process::for_ledger(self.directory())
    }

    /// Returns the files and the pid of the ledger's mirror.
    pub fn get_mirror_process(&self) -> Process {
        Process::for_mirror(self.directory())
    }

    /// Returns the process of `role`, unless it runs on another host.
    pub fn get_role_process(&self, role: LedgerRole) -> anyhow::Result<Process> {
        let (name, process) = match role {
            LedgerRole::Primary => ("ledger", self.get_ledger_process()),
            LedgerRole::Mirror => ("mirror", self.get_mirror_process()),
        };
        ensure!(self.is_role_local(role), "the {name} runs on another host");
        Ok(process)
    }

    /// Kills the ledger, but not its mirror.
    pub fn kill_ledger(&self) -> anyhow::Result<()> {
        self.kill_role(LedgerRole::Primary)
    }

    /// Starts the ledger, after killing it if it runs, and waits until it answers.
    pub async fn restart_ledger(&self) -> anyhow::Result<()> {
        self.restart_role(LedgerRole::Primary).await
    }

    /// Kills the process of `role`.
    pub fn kill_role(&self, role: LedgerRole) -> anyhow::Result<()> {
        self.update(|_| self.kill_processes(&[self.get_role_process(role)?]))
    }

    /// Kills the process of `role` and erases its data, but not its key or configuration.
    pub fn wipe_role(&self, role: LedgerRole) -> anyhow::Result<()> {
        self.update(|_| self.wipe_processes(&[self.get_role_process(role)?]))
    }

    /// Stops the process of `role` with SIGSTOP.
    pub fn pause_role(&self, role: LedgerRole) -> anyhow::Result<()> {
        self.get_role_process(role)?.send_signal(Signal::STOP)
    }

    /// Continues the process of `role` with SIGCONT.
    pub fn resume_role(&self, role: LedgerRole) -> anyhow::Result<()> {
        self.get_role_process(role)?.send_signal(Signal::CONT)
    }

    /// Starts the process of `role`, after killing it if it runs. For the primary, it also starts a
    /// mirror that is down, and waits for an answer.
    pub async fn restart_role(&self, role: LedgerRole) -> anyhow::Result<()> {
        self.kill_role(role)?;
        match role {
            LedgerRole::Primary => self.start_ledger_processes().await,
            LedgerRole::Mirror => self.update(|manifest| self.start_mirror(manifest)),
        }
    }

    /// Starts those of the two that are local and down. Waits for an answer if both are local.
    pub(super) async fn start_ledger_processes(&self) -> anyhow::Result<()> {
        let Ok(ledger) = self.get_role_process(LedgerRole::Primary) else {
            return self.update(|manifest| self.start_mirror(manifest));
        };
        self.update(|manifest| {
            if manifest.ledger_mirror.is_none() && ledger.get_pid().is_none() {
                self.add_mirror(manifest).context("cannot add a mirror to the devnet")?;
            }
            self.start_mirror(manifest)?;
            self.start_processes(&[ledger])
        })?;
        if self.is_role_local(LedgerRole::Mirror) {
            self.wait_for_ledger().await?;
        }
        Ok(())
    }

    fn is_role_local(&self, role: LedgerRole) -> bool {
        let host = match role {
            LedgerRole::Primary => self.options().get_ledger_host(),
            LedgerRole::Mirror => self.options().get_mirror_host(),
        };
        host == self.0.manifest.local_host.as_deref()
    }

    fn start_mirror(&self, manifest: &Manifest) -> anyhow::Result<()> {
        if manifest.ledger_mirror.is_none() || !self.is_role_local(LedgerRole::Mirror) {
            return Ok(());
        }
        let process = self.get_mirror_process();
        if let Some(ports) = &manifest.added_ports {
            ports::claim_ports(&process.directory, ports)?;
        }
        self.start_processes(&[process])
    }

    /// Migrates a devnet of a version that had no mirror.
    fn add_mirror(&self, manifest: &mut Manifest) -> anyhow::Result<()> {
        let directory = self.get_mirror_process().directory;
        create::create_private_directory(&directory)?;
        let port = match self.options().layout {
            Some(_) => manifest.ports.end,
            None => manifest.added_ports.insert(ports::allocate_ports(&directory, 1)?).start,
        };
        let (mirror, address) = create::create_mirror(self.directory(), self.options(), port)?;
        let path = self.get_ledger_process().get_config_file();
        let config = kupari_ledger::Config { mirror_address: Some(address), ..read_toml(&path)? };
        write_toml(&path, &config)?;
        manifest.ledger_mirror = Some(mirror.resolve_paths(self.directory()));
        Ok(())
    }
}
