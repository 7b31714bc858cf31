//! Presents the tokens of this node's configuration file to the leader, so that a revocation of their
//! name on another node covers them.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kupari_protocol::api::{REGISTRATION_GRACE_MS, RequestError};

use super::{Api, CALL_TIMEOUT};

const POLL_INTERVAL: Duration = Duration::from_millis(REGISTRATION_GRACE_MS / 3);

/// Presents all tokens whenever `source_file`, the leader or the format version has changed.
pub(super) async fn register_tokens(api: Arc<Api>, source_file: Option<PathBuf>) {
    let mut registered_version = None;
    loop {
        let metadata = source_file.as_ref().and_then(|path| path.metadata().ok());
        let file_version = metadata.map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec()));
        // Without a leader, a call would count as a client's demand for a takeover.
        let version = api.node.get_local_status().node.and_then(|node| {
            Some((node.leader?, node.governance.upgrade.is_version_9_active(), file_version))
        });
        if version != registered_version
            && (version.is_none() || present_tokens(&api).await.is_ok())
        {
            registered_version = version;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn present_tokens(api: &Api) -> anyhow::Result<()> {
    let cache = &api.tokens.replicated;
    for credential in api.tokens.load_credentials()? {
        match cache.present_token(credential).await {
            Err(RequestError::Access(_)) => {
                cache.refresh_since(Instant::now(), CALL_TIMEOUT).await?
            }
            result => result?,
        }
    }
    Ok(())
}
