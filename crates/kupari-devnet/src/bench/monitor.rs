//! Samples the processes of a devnet: their CPU time, their memory, and which members are offline.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use serde::Serialize;
use sysinfo::{Pid, ProcessRefreshKind, ProcessStatus, ProcessesToUpdate, System};
use tokio::task::JoinSet;

use super::session::Session;
use crate::disk_usage::DiskUsage;
use crate::{NodeId, Resources};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Monitor {
    sampler: Arc<Mutex<Sampler>>,
    /// Dropping it stops the periodic samples.
    timer: JoinSet<()>,
}

/// The latest sample. Memory is resident memory.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Usage {
    #[serde(skip)]
    time_us: u64,
    /// Of the nodes and the ledger, since offset 0.
    #[serde(skip)]
    cpu_time_ms: u64,
    pub running_node_count: usize,
    pub median_node_memory_bytes: u64,
    pub largest_node_memory_bytes: u64,
    pub largest_node: Option<NodeId>,
    pub bench_memory_bytes: u64,
}

impl Usage {
    /// Returns the mean number of cores that the nodes and the ledger used since `earlier`.
    pub(super) fn compute_cores_since(&self, earlier: &Self) -> f64 {
        let cpu_time_ms = self.cpu_time_ms.saturating_sub(earlier.cpu_time_ms);
        compute_cores(cpu_time_ms, self.time_us.saturating_sub(earlier.time_us))
    }
}

fn compute_cores(cpu_time_ms: u64, duration_us: u64) -> f64 {
    (cpu_time_ms as f64 * 1e5 / duration_us.max(1) as f64).round() / 100.0
}

struct Sampler {
    session: Arc<Session>,
    system: System,
    /// The CPU time of each process at offset 0, or 0 if it started later, and at its last sample.
    cpu_times_ms: HashMap<Pid, [u64; 2]>,
    peak_memory_by_node: BTreeMap<NodeId, u64>,
    resources: Resources,
    usage: Usage,
}

impl Monitor {
    /// Takes a sample at offset 0, and then one per second.
    pub fn start(session: Arc<Session>) -> Self {
        let sampler = Arc::new(Mutex::new(Sampler {
            session: session.clone(),
            system: System::new(),
            cpu_times_ms: HashMap::new(),
            peak_memory_by_node: BTreeMap::new(),
            resources: Resources::default(),
            usage: Usage::default(),
        }));
        let (mut timer, timer_sampler) = (JoinSet::new(), sampler.clone());
        timer.spawn(async move {
            tokio::time::sleep_until(session.start).await;
            take_sample(&timer_sampler, 0).await;
            lock_sampler(&timer_sampler)
                .cpu_times_ms
                .values_mut()
                .for_each(|times| times[0] = times[1]);
            loop {
                tokio::time::sleep(SAMPLE_INTERVAL).await;
                take_sample(&timer_sampler, session.get_time_us()).await;
            }
        });
        Self { sampler, timer }
    }

    /// Takes a sample now. An outage that it finds to have begun or ended did so at `time_us`.
    pub async fn sample(&self, time_us: u64) {
        take_sample(&self.sampler, time_us).await;
    }

    pub fn get_usage(&self) -> Usage {
        lock_sampler(&self.sampler).usage
    }

    /// Ends the period over which cores are averaged, at `time_us`.
    pub async fn finish_cpu_measurement(&self, time_us: u64) {
        self.sample(time_us).await;
        let mut sampler = lock_sampler(&self.sampler);
        let [cpu_cores, bench_cpu_cores] =
            [false, true].map(|is_own| compute_cores(sampler.sum_cpu_time_ms(is_own), time_us));
        sampler.resources = Resources { cpu_cores, bench_cpu_cores, ..sampler.resources.clone() };
    }

    pub async fn finish(mut self) -> anyhow::Result<Resources> {
        self.timer.shutdown().await;
        let sampler = lock_sampler(&self.sampler);
        let devnet = &sampler.session.devnet;
        let mut peaks: Vec<u64> = sampler.peak_memory_by_node.values().copied().collect();
        peaks.sort_unstable();
        Ok(Resources {
            peak_node_memory_bytes: peaks.last().copied().unwrap_or(0),
            median_node_memory_bytes: peaks.get(peaks.len() / 2).copied().unwrap_or(0),
            disk_bytes: DiskUsage::measure(devnet).get_data_bytes(),
            unexpected_exits: devnet.list_unexpected_exits()?,
            ..sampler.resources.clone()
        })
    }
}

fn lock_sampler(sampler: &Mutex<Sampler>) -> MutexGuard<'_, Sampler> {
    sampler.lock().unwrap_or_else(PoisonError::into_inner)
}

async fn take_sample(sampler: &Arc<Mutex<Sampler>>, time_us: u64) {
    let sampler = sampler.clone();
    let task = tokio::task::spawn_blocking(move || lock_sampler(&sampler).sample(time_us));
    task.await.expect("sampling does not panic");
}

fn get_own_pid() -> Pid {
    Pid::from_u32(std::process::id())
}

impl Sampler {
    /// Returns the CPU time since offset 0: of the benchmark if `is_own`, else of the devnet.
    fn sum_cpu_time_ms(&self, is_own: bool) -> u64 {
        let own_pid = get_own_pid();
        let times = self
            .cpu_times_ms
            .iter()
            .filter(|process_times| (*process_times.0 == own_pid) == is_own);
        times.map(|(_, [first, last])| last.saturating_sub(*first)).sum()
    }

    fn sample(&mut self, time_us: u64) {
        let devnet = &self.session.devnet;
        let nodes = devnet.list_nodes();
        let nodes = nodes.iter().zip(devnet.list_pids(&nodes));
        let nodes =
            Vec::from_iter(nodes.filter_map(|(&node, pid)| Some((node, Pid::from_u32(pid?)))));
        let ledger_pid = devnet.get_ledger_process().get_pid().map(Pid::from_u32);
        let mut pids: Vec<Pid> =
            nodes.iter().map(|node| node.1).chain(ledger_pid).chain([get_own_pid()]).collect();
        pids.dedup();
        let details = ProcessRefreshKind::nothing().with_cpu().with_memory().without_tasks();
        self.system.refresh_processes_specifics(ProcessesToUpdate::Some(&pids), true, details);

        let mut memory_bytes = 0;
        for process in pids.iter().filter_map(|&pid| self.system.process(pid)) {
            self.cpu_times_ms.entry(process.pid()).or_default()[1] = process.accumulated_cpu_time();
            memory_bytes += if process.pid() == get_own_pid() { 0 } else { process.memory() };
        }
        self.resources.peak_memory_bytes = self.resources.peak_memory_bytes.max(memory_bytes);
        let mut is_online = vec![false; devnet.account_count()];
        // An outage on another host excuses no payment: it cannot be told from an overload.
        for node in devnet.list_nodes().into_iter().filter(|&node| !devnet.is_local(node)) {
            is_online[usize::from(node.member)] = true;
        }
        let mut node_memories = Vec::new();
        for (node, pid) in nodes {
            let Some(process) = self.system.process(pid) else { continue };
            is_online[usize::from(node.member)] |= process.status() != ProcessStatus::Stop;
            if devnet.is_hosted(node) {
                continue;
            }
            let peak = self.peak_memory_by_node.entry(node).or_default();
            *peak = process.memory().max(*peak);
            node_memories.push((process.memory(), node));
        }
        node_memories.sort_unstable();
        self.usage = Usage {
            time_us,
            cpu_time_ms: self.sum_cpu_time_ms(false),
            running_node_count: node_memories.len(),
            median_node_memory_bytes: node_memories
                .get(node_memories.len() / 2)
                .map_or(0, |node_memory| node_memory.0),
            largest_node_memory_bytes: node_memories.last().map_or(0, |node_memory| node_memory.0),
            largest_node: node_memories.last().map(|node_memory| node_memory.1),
            bench_memory_bytes: self
                .system
                .process(get_own_pid())
                .map_or(0, |process| process.memory()),
        };
        for (member, is_online) in self.session.lock_history().members.iter_mut().zip(is_online) {
            match (member.is_offline(), member.outages.last_mut()) {
                (true, Some(outage)) if is_online => outage.end = time_us.max(outage.start),
                (false, _) if !is_online => member.outages.push(time_us..u64::MAX),
                _ => {}
            }
        }
    }
}
