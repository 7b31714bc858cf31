//! When a node last showed that it works.

use std::sync::{Arc, Mutex, PoisonError};

use tokio::time::Instant;

tokio::task_local! {
    static CURRENT_ACTIVITY: NodeActivity;
}

/// When a node last answered a probe, or sent a part of a successful response. Clones share that time.
#[derive(Clone, Debug)]
pub(crate) struct NodeActivity(Arc<Mutex<Instant>>);

impl NodeActivity {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }

    pub fn get_time(&self) -> Instant {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn record_now(&self) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = Instant::now();
    }

    /// Runs `call`, and records each part of a response that it receives.
    pub fn observe_call<F: Future>(&self, call: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT_ACTIVITY.scope(self.clone(), call)
    }
}

/// Does nothing outside of [`NodeActivity::observe_call`].
pub(super) fn record_response_part() {
    _ = CURRENT_ACTIVITY.try_with(NodeActivity::record_now);
}
