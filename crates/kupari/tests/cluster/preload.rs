//! Faults of system calls, injected by a preloaded library, which needs no privileges.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;

use kupari_devnet::{Devnet, Launcher, NodeId};

use crate::harness::{EXECUTABLE, expect_success};

/// Returns a handle to `devnet` that starts nodes with `preload.c` preloaded. The prefix of a
/// node's fault files is the path of its configuration file.
pub fn open_with_preload(devnet: &Devnet) -> Devnet {
    let library = devnet.directory().join("preload.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/preload.c");
    expect_success(
        Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).output().unwrap(),
    );
    // LD_PRELOAD splits at spaces, so the library is named relative to the working directory.
    open_with_setup(devnet, r#"export FAULT_PREFIX="$4" LD_PRELOAD=./preload.so"#)
}

/// One of the faults that `preload.c` lists. It ends when this value is dropped.
#[must_use]
pub struct InjectedFault(PathBuf);

impl InjectedFault {
    /// Starts the fault `name` in `node`, which must have been started by [`open_with_preload`].
    pub fn start(devnet: &Devnet, node: NodeId, name: &str) -> Self {
        let path =
            devnet.get_process(node).get_config_file().with_extension(format!("toml.{name}"));
        fs::write(&path, []).unwrap();
        Self(path)
    }
}

impl Drop for InjectedFault {
    fn drop(&mut self) {
        fs::remove_file(&self.0).unwrap();
    }
}

/// Returns a handle to `devnet` that runs the shell command `setup` before each server that it starts,
/// in the devnet's directory.
pub fn open_with_setup(devnet: &Devnet, setup: &str) -> Devnet {
    let executable = devnet.directory().join("launch.sh");
    let script = format!("#!/bin/sh\ncd \"${{0%/*}}\"\n{setup}\nexec '{EXECUTABLE}' \"$@\"\n");
    fs::write(&executable, script).unwrap();
    fs::set_permissions(&executable, fs::Permissions::from_mode(0o700)).unwrap();
    Devnet::open(devnet.directory(), Launcher { executable, is_detached: false }).unwrap()
}
