//! Where machines are, and what the paths between them can carry.

use rand::RngExt;

use crate::SimulationRng;
use crate::config::choose;

/// The bandwidth of a machine that has no other limit.
const DEFAULT_KBIT_S: u64 = 300_000;

/// The networks of `journal/measurements/many-machines-figures.md`. Most have three equal sites, and two members per machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum NetworkPreset {
    /// Round trips of 80 ms between the sites.
    Uniform,
    /// The third site is 180 ms from the others, with 30 ms of jitter and 0.5% loss.
    Far,
    /// Uniform, and each machine sends at most 15 Mbit/s on each path to or from the third site.
    Thin,
    /// Both of those.
    FarAndThin,
    /// Uniform, and each machine has 100 Mbit/s.
    Capped,
    /// Five sites with 40, 20, 20, 10 and 10% of the members, 20 to 250 ms apart. A machine has three
    /// members, and followers of others.
    Unequal,
    /// Unequal, and each machine of one site has 25 Mbit/s. That moves to the next site every 15 s.
    Congested,
}

/// The round trips of [`NetworkPreset::Unequal`], by the higher and then the lower site.
const UNEQUAL_ROUND_TRIPS_MS: [&[u64]; 5] =
    [&[], &[20], &[90, 100], &[150, 160, 80], &[250, 240, 170, 120]];
const UNEQUAL_SITES: [usize; 10] = [0, 0, 0, 0, 1, 1, 2, 2, 3, 4];
const CONGESTED_KBIT_S: u64 = 25_000;
const CONGESTION_PERIOD_MS: u64 = 15_000;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Machine {
    pub site: usize,
    /// In each direction.
    pub kbit_s: u64,
}

/// The conditions between two sites, or within one.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Path {
    pub round_trip_ms: u64,
    pub jitter_ms: u64,
    /// For each packet.
    pub loss_probability: f64,
    /// What each machine can send on the path.
    pub machine_kbit_s: Option<u64>,
    /// What all machines of a site together can send on it.
    pub site_kbit_s: Option<u64>,
}

#[derive(Clone, Debug)]
pub(crate) struct NetworkShape {
    /// Members are assigned to them in turn.
    pub machines: Vec<Machine>,
    /// By the sender's site, and then the receiver's.
    pub paths: Vec<Vec<Path>>,
    /// If set, a member's followers are on the machines at multiples of this distance from its own.
    pub follower_stride: Option<usize>,
}

impl NetworkShape {
    /// Creates one machine in each of `machine_sites`. `create_path` is called once for each pair of
    /// sites, with the lower index first.
    pub fn new(machine_sites: &[usize], mut create_path: impl FnMut(usize, usize) -> Path) -> Self {
        let site_count = machine_sites.iter().max().map_or(0, |last| last + 1);
        let local_path = Path { round_trip_ms: 2, ..Path::default() };
        let mut paths = vec![vec![local_path; site_count]; site_count];
        let pairs =
            (0..site_count).flat_map(|second| (0..second).map(move |first| (first, second)));
        for (first, second) in pairs {
            paths[first][second] = create_path(first, second);
            paths[second][first] = paths[first][second];
        }
        let machines = machine_sites.iter().map(|&site| Machine { site, kbit_s: DEFAULT_KBIT_S });
        Self { machines: machines.collect(), paths, follower_stride: None }
    }

    pub fn from_preset(preset: NetworkPreset, member_count: usize) -> Self {
        use NetworkPreset::{Capped, Congested, Far, FarAndThin, Thin, Unequal};
        if matches!(preset, Unequal | Congested) {
            let sites = UNEQUAL_SITES.repeat(member_count.div_ceil(3 * UNEQUAL_SITES.len()));
            let shape = Self::new(&sites, |first, second| Path {
                round_trip_ms: UNEQUAL_ROUND_TRIPS_MS[second][first],
                ..Path::default()
            });
            return Self { follower_stride: Some(UNEQUAL_SITES.len()), ..shape };
        }
        let machine_count = (member_count / 2).next_multiple_of(3);
        let sites: Vec<usize> = (0..machine_count).map(|machine| machine % 3).collect();
        let mut shape = Self::new(&sites, |_, second| {
            let mut path = Path { round_trip_ms: 80, ..Path::default() };
            if second == 2 && matches!(preset, Far | FarAndThin) {
                (path.round_trip_ms, path.jitter_ms, path.loss_probability) = (180, 30, 0.005);
            }
            if second == 2 && matches!(preset, Thin | FarAndThin) {
                path.machine_kbit_s = Some(15_000);
            }
            path
        });
        if preset == Capped {
            shape.machines.iter_mut().for_each(|machine| machine.kbit_s = 100_000);
        }
        shape
    }

    /// Sets the limits that [`NetworkPreset::Congested`] has `elapsed_ms` after the start of the load.
    pub fn move_congestion(&mut self, elapsed_ms: u64) {
        let site = (elapsed_ms / CONGESTION_PERIOD_MS) as usize % self.paths.len();
        for machine in &mut self.machines {
            machine.kbit_s = if machine.site == site { CONGESTED_KBIT_S } else { DEFAULT_KBIT_S };
        }
    }

    /// Draws up to six sites of unequal sizes, with a machine for each member. Limits are multiples
    /// of `load_kbit_s`, which is the rate of the bundles that every member must receive.
    pub fn from_rng(rng: &mut SimulationRng, member_count: usize, load_kbit_s: u64) -> Self {
        let weighted_sites: Vec<usize> = (0..rng.random_range(2..=6))
            .flat_map(|site| vec![site; choose(rng, &[1, 2, 5])])
            .collect();
        let sites: Vec<usize> = (0..member_count).map(|_| choose(rng, &weighted_sites)).collect();
        // A path combines the two sites' own connections, so some sites are bad for everybody.
        let connections: [Path; 6] = std::array::from_fn(|_| Path {
            round_trip_ms: choose(rng, &[10, 40, 40, 140]),
            jitter_ms: choose(rng, &[0, 0, 20]),
            loss_probability: choose(rng, &[0.0, 0.0, 0.005]),
            machine_kbit_s: rng.random_bool(0.3).then_some(10 * load_kbit_s),
            site_kbit_s: rng.random_bool(0.2).then_some(30 * load_kbit_s),
        });
        let mut shape = Self::new(&sites, |first, second| {
            let (first, second) = (connections[first], connections[second]);
            Path {
                round_trip_ms: first.round_trip_ms + second.round_trip_ms,
                jitter_ms: first.jitter_ms + second.jitter_ms,
                loss_probability: first.loss_probability + second.loss_probability,
                machine_kbit_s: first.machine_kbit_s.or(second.machine_kbit_s),
                site_kbit_s: first.site_kbit_s.or(second.site_kbit_s),
            }
        });
        for machine in &mut shape.machines {
            machine.kbit_s = load_kbit_s * choose(rng, &[70, 200, 200]);
        }
        shape
    }

    pub fn get_machine_index(&self, member_index: usize) -> usize {
        member_index % self.machines.len()
    }

    pub fn get_site(&self, member_index: usize) -> usize {
        self.machines[self.get_machine_index(member_index)].site
    }
}
