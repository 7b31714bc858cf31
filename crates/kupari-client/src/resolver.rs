//! Name resolution that outlives the connection attempt that started it.
//!
//! With one silent name server, every lookup succeeds after 5 s, which exceeds the timeout of a
//! connection attempt. So a lookup finishes in the background, and a later attempt uses its result.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tokio::sync::watch;

/// How long a caller waits for a new result, if there is a recent one.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a result counts as recent.
const MAX_RESULT_AGE: Duration = Duration::from_secs(60);

/// By host, because each lookup costs a thread. Only configured addresses are resolved, which bounds its size.
static LOOKUPS: Mutex<BTreeMap<String, watch::Sender<Lookup>>> = Mutex::new(BTreeMap::new());

type LookupResult = Result<Vec<SocketAddr>, Arc<io::Error>>;

#[derive(Default)]
struct Lookup {
    is_running: bool,
    /// The latest result, and when it arrived.
    result: Option<(LookupResult, Instant)>,
}

impl Lookup {
    fn has_recent_addresses(&self) -> bool {
        matches!(&self.result, Some((Ok(_), time)) if time.elapsed() < MAX_RESULT_AGE)
    }
}

/// Resolves `address`, which is `HOST:PORT`. While the lookup is slow, returns a recent result.
pub async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    let (host, port) =
        parts.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidInput, "invalid port"))?;
    let mut lookup = start_lookup(host)?;
    let is_finished = |lookup: &Lookup| !lookup.is_running;
    drop(tokio::time::timeout(REFRESH_TIMEOUT, lookup.wait_for(is_finished)).await);
    let lookup = lookup.wait_for(|lookup| is_finished(lookup) || lookup.has_recent_addresses());
    match &lookup.await.map_err(io::Error::other)?.result {
        Some((Ok(addresses), _)) => {
            let mut addresses = addresses.clone();
            addresses.iter_mut().for_each(|address| address.set_port(port));
            Ok(addresses)
        }
        Some((Err(error), _)) => Err(io::Error::new(error.kind(), error.clone())),
        None => Err(io::ErrorKind::Interrupted.into()),
    }
}

/// Starts a lookup of `host` unless one is running. Its thread does not delay the process's exit.
fn start_lookup(host: &str) -> io::Result<watch::Receiver<Lookup>> {
    let mut lookups = LOOKUPS.lock().unwrap_or_else(PoisonError::into_inner);
    let lookup = lookups.entry(host.to_owned()).or_default();
    if !lookup.send_if_modified(|lookup| !std::mem::replace(&mut lookup.is_running, true)) {
        return Ok(lookup.subscribe());
    }
    let (sender, address) = (lookup.clone(), format!("{host}:0"));
    let thread = std::thread::Builder::new().name("resolver".to_owned()).spawn(move || {
        let result = address.to_socket_addrs().map(Vec::from_iter).map_err(Arc::new);
        sender.send_replace(Lookup { is_running: false, result: Some((result, Instant::now())) });
    });
    thread.inspect_err(|_| drop(lookup.send_replace(Lookup::default())))?;
    Ok(lookup.subscribe())
}

/// Makes an HTTP client use [`resolve_address`].
pub(crate) struct BackgroundResolver;

impl Resolve for BackgroundResolver {
    fn resolve(&self, name: Name) -> Resolving {
        // The client replaces port 0 with the URL's.
        let address = format!("{}:0", name.as_str());
        Box::pin(async move { Ok(Box::new(resolve_address(&address).await?.into_iter()) as Addrs) })
    }
}
