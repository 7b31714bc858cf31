//! Lets a long copy remove its partial output when the command is told to stop.

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

/// Runs `task` to its end, and cancels its token at SIGINT or SIGTERM.
#[tokio::main(flavor = "current_thread")]
pub async fn run_interruptible<T: Send + 'static>(
    task: impl FnOnce(&CancellationToken) -> Result<T> + Send + 'static,
) -> Result<T> {
    let mut interrupts = signal(SignalKind::interrupt())?;
    let mut terminations = signal(SignalKind::terminate())?;
    let cancellation = CancellationToken::new();
    let task_cancellation = cancellation.clone();
    let mut task = tokio::task::spawn_blocking(move || task(&task_cancellation));
    tokio::select! {
        result = &mut task => return result?,
        _ = interrupts.recv() => {}
        _ = terminations.recv() => {}
    }
    cancellation.cancel();
    task.await?
}
