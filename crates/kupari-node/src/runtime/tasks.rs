//! Runs the core's tasks on other threads, unless no core is free for those.
//!
//! A task on another thread costs two thread switches. With a free core they take microseconds, and the
//! protocol thread works meanwhile. Without one, each switch waits in the run queue and gains nothing.

use std::io;
use std::time::{Duration, Instant};

use kupari_protocol::{Task, TaskResult};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinSet;

/// Verifies receipts about as fast as the core stores them. Each thread keeps a few MB of heap.
const BACKGROUND_THREAD_COUNT: usize = 2;
/// How long urgent tasks stay on the protocol thread before the next one tests for a free core.
const INLINE_PERIOD: Duration = Duration::from_secs(2);
/// The weight of a new sample in the average start delay is the inverse of this.
const SMOOTHING_DIVISOR: u32 = 4;
/// An average start delay above this, about a third of a pairing check, means that no core is free.
const MAX_START_DELAY: Duration = Duration::from_micros(400);

/// Only the blocking pools are used, whose threads exist while they have work.
pub(super) struct TaskPools {
    urgent: Runtime,
    background: Runtime,
}

impl TaskPools {
    pub fn new() -> io::Result<Self> {
        let create_pool = |name, thread_count| {
            Builder::new_current_thread()
                .max_blocking_threads(thread_count)
                .thread_name(name)
                .build()
        };
        let urgent = create_pool("verify", 1)?;
        Ok(Self { urgent, background: create_pool("background", BACKGROUND_THREAD_COUNT)? })
    }

    pub fn get_handles(&self) -> PoolHandles {
        PoolHandles {
            urgent: self.urgent.handle().clone(),
            background: self.background.handle().clone(),
        }
    }
}

#[derive(Clone)]
pub(super) struct PoolHandles {
    urgent: Handle,
    background: Handle,
}

pub(super) struct TaskRunner {
    pools: PoolHandles,
    /// Each result with the start delay of its task, if that was urgent. The core bounds their number.
    running: JoinSet<(TaskResult, Option<Duration>)>,
    inline_tasks: Vec<Task>,
    contention: Contention,
}

impl TaskRunner {
    pub fn new(pools: PoolHandles) -> Self {
        let contention = Contention { start_delay: Duration::ZERO, inline_until: Instant::now() };
        Self { pools, running: JoinSet::new(), inline_tasks: Vec::new(), contention }
    }

    pub fn start_task(&mut self, task: Task) {
        let (is_urgent, submitted_at) = (task.is_urgent(), Instant::now());
        if is_urgent && submitted_at < self.contention.inline_until {
            return self.inline_tasks.push(task);
        }
        let pool = if is_urgent { &self.pools.urgent } else { &self.pools.background };
        let run_task = move || {
            let start_delay = is_urgent.then(|| submitted_at.elapsed());
            (task.run(), start_delay)
        };
        self.running.spawn_blocking_on(run_task, pool);
    }

    pub fn has_inline_task(&self) -> bool {
        !self.inline_tasks.is_empty()
    }

    /// Runs an inline task, or waits for another. Returns `None` if there is none. It is cancel safe.
    pub async fn receive_result(&mut self) -> Option<io::Result<TaskResult>> {
        if let Some(task) = self.inline_tasks.pop() {
            return Some(Ok(task.run()));
        }
        let joined = self.running.join_next().await?.map_err(io::Error::from);
        Some(joined.map(|(result, start_delay)| {
            start_delay.inspect(|&delay| self.contention.record_delay(delay, Instant::now()));
            result
        }))
    }
}

struct Contention {
    start_delay: Duration,
    inline_until: Instant,
}

impl Contention {
    fn record_delay(&mut self, start_delay: Duration, now: Instant) {
        // One outlier must neither start an inline period nor prolong one.
        let sample = start_delay.min(3 * MAX_START_DELAY);
        self.start_delay =
            (self.start_delay * (SMOOTHING_DIVISOR - 1) + sample) / SMOOTHING_DIVISOR;
        if self.start_delay > MAX_START_DELAY && sample > MAX_START_DELAY {
            self.inline_until = now + INLINE_PERIOD;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tasks_run_inline_only_after_repeated_late_starts() {
        let mut now = Instant::now();
        let mut contention = Contention { start_delay: Duration::ZERO, inline_until: now };
        for (delay_us, expected_inline) in
            [(50, false), (9_000, false), (9_000, true), (9_000, true), (50, false)]
        {
            now += INLINE_PERIOD;
            contention.record_delay(Duration::from_micros(delay_us), now);
            assert_eq!(now < contention.inline_until, expected_inline);
        }
    }
}
