//! What all nodes must agree on: the controller, the timing, the keys and the placement.

use crate::{DEVICE_COUNT_MAX, LOOP_ID_END_MAX, Predecessor, SHARD_SIZE_MAX, Shard, Sites, assign_ports};
use quorumloop_controller::{ParameterValues, Program, RideThrough};
use quorumloop_protocol::{ExecutionMode, FrameLayout, Settings, Timing};
use quorumloop_wire::{ClusterId, Fingerprint, KeyError, LoopId, NodeId, PublicKey, REPLICA_COUNT, ShardId, Time};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClusterError {
    #[error(
        "period_us={period_us} is too short for delay_bound_us={delay_bound_us}: a period must last 8 delay bounds"
    )]
    PeriodTooShort { period_us: i64, delay_bound_us: i64 },
    #[error(
        "sensor_delay_us={sensor_delay_us} is out of range: expected 0 to {max_us}, the period less 8 delay bounds"
    )]
    InvalidSensorDelay { sensor_delay_us: i64, max_us: i64 },
    #[error(
        "shard {0} must have an id of its own, 1 to {SHARD_SIZE_MAX} loops after those of the previous shard on at most \
         {DEVICE_COUNT_MAX} devices, and each of its roles on a different known node"
    )]
    InvalidShard(ShardId),
    #[error("the node must restart, because {0}")]
    NeedsRestart(String),
    #[error(transparent)]
    Key(#[from] KeyError),
}

#[derive(Clone, Debug)]
pub struct Cluster {
    pub id: ClusterId,
    pub program: Program,
    pub settings: Settings,
    /// In loop order. The ids of shards and of loops can have gaps.
    pub shards: Vec<Shard>,
    /// By shard id: the index in `shards`.
    shard_indexes: Vec<Option<usize>>,
    /// [`Shard::select_device`] of each device of each shard.
    device_shards: Vec<Shard>,
    /// Indexed by node id. An id that no node has any more has [`PublicKey::ABSENT`].
    pub public_keys: Vec<PublicKey>,
    /// One for each of `shards`.
    fingerprints: Vec<Fingerprint>,
    /// The bindings in `program` follow from these.
    bound_sites: Sites,
    sites: Sites,
    /// Of the descriptors; 0 until the operator has signed some.
    pub generation: u32,
    /// The layouts that the descriptors name as replaced.
    pub predecessors: Vec<Predecessor>,
    /// Only actuators use it, so it is not in the fingerprint. [`Self::new`] leaves it off.
    pub ride_through: Option<RideThrough>,
    /// Replaces the timeouts that a replica derives from the period. Replicas may differ in it.
    pub step_timeout: Option<Time>,
}

impl Cluster {
    pub fn new(
        id: ClusterId,
        program: Program,
        timing: Timing,
        mode: ExecutionMode,
        candidate_limit: usize,
        mut shards: Vec<Shard>,
        public_keys: Vec<PublicKey>,
    ) -> Result<Self, ClusterError> {
        if timing.delay_bound_ns <= 0 || timing.period_ns < 8 * timing.delay_bound_ns {
            let (period_us, delay_bound_us) = (timing.period_ns / 1000, timing.delay_bound_ns / 1000);
            return Err(ClusterError::PeriodTooShort { period_us, delay_bound_us });
        }
        if !(0..=timing.get_sensor_delay_max()).contains(&timing.sensor_delay_ns) {
            let (sensor_delay_us, max_us) = (timing.sensor_delay_ns / 1000, timing.get_sensor_delay_max() / 1000);
            return Err(ClusterError::InvalidSensorDelay { sensor_delay_us, max_us });
        }
        let description = program.get_description();
        let replica_count =
            if shards.first().is_some_and(|shard| shard.replicas.len() == 1) { 1 } else { REPLICA_COUNT };
        let mut shard_indexes = vec![None; shards.iter().map(|shard| usize::from(shard.id) + 1).max().unwrap_or(0)];
        for (index, shard) in shards.iter().enumerate() {
            let is_valid = shard_indexes[usize::from(shard.id)].replace(index).is_none()
                && shards[..index].last().is_none_or(|previous| previous.loops.end <= shard.loops.start)
                && shard.loops.end <= LOOP_ID_END_MAX
                && shard.replicas.len() == replica_count
                && shard.devices.iter().all(|device| device.sources.len() == description.sources.len())
                && shard.is_valid(public_keys.len());
            if !is_valid {
                return Err(ClusterError::InvalidShard(shard.id));
            }
        }
        let settings = Settings {
            timing,
            replica_count,
            mode,
            candidate_limit,
            early_votes: false,
            frame_layout: FrameLayout::new(&program.get_frame_sizes(), description.sources.len()),
            state_size: program.get_state_size(),
            setpoint_count: description.setpoints.len(),
        };
        let sites = Sites::new_single(&shards);
        assign_ports(&mut shards);
        let device_shards =
            shards.iter().flat_map(|shard| shard.devices.iter().map(|device| shard.select_device(device)));
        let cluster = Self {
            device_shards: device_shards.collect(),
            shard_indexes,
            bound_sites: Sites::default(),
            sites: Sites::default(),
            generation: 0,
            predecessors: Vec::new(),
            id,
            program,
            settings,
            shards,
            public_keys,
            fingerprints: Vec::new(),
            ride_through: None,
            step_timeout: None,
        };
        Ok(cluster.with_sites(sites))
    }

    /// Sets [`Settings::early_votes`]. Nodes that differ in it stay safe, so it is not part of the fingerprint.
    #[must_use]
    pub fn with_early_votes(mut self, early_votes: bool) -> Self {
        self.settings.early_votes = early_votes;
        self
    }

    pub fn with_step_timeout(self, step_timeout: Option<Time>) -> Self {
        Self { step_timeout, ..self }
    }

    pub fn get_step_timeout(&self) -> Time {
        self.step_timeout.unwrap_or(crate::constants::STEP_TIMEOUT_PERIODS * self.settings.timing.period_ns)
    }

    #[must_use]
    pub fn with_ride_through(self, ride_through: Option<RideThrough>) -> Self {
        Self { ride_through, ..self }
    }

    /// Names the loops, which binds their states to those names. `sites` must name every loop, masked ones too, as it was
    /// before a [rename](Shard::renamed_loops).
    #[must_use]
    pub fn with_sites(mut self, sites: Sites) -> Self {
        let period_ns = self.settings.timing.period_ns;
        let bindings = sites.compute_bindings(self.program.get_fingerprint(), period_ns);
        self.sites = sites.list_present_names(self.shards.iter());
        (self.program, self.bound_sites) = (self.program.with_period(period_ns).with_bindings(bindings), sites);
        self.fingerprints = self.shards.iter().map(|shard| self.compute_fingerprint(shard)).collect();
        self
    }

    fn compute_fingerprint(&self, shard: &Shard) -> Fingerprint {
        let timing = self.settings.timing;
        let devices = shard.devices.iter().flat_map(|device| {
            let second_sensors = device.second_sources.iter().map(|id| id.map_or(-1, i64::from));
            let nodes =
                device.sources.iter().copied().chain(device.get_actuators()).map(i64::from).chain(second_sensors);
            nodes.chain([device.loops.start.into(), device.loops.end.into()])
        });
        let names = shard.loops.clone().map(|loop_id| self.get_bound_name(loop_id).compute_binding(0, 0) as i64);
        let replicas = shard.first_replicas.as_ref().unwrap_or(&shard.replicas);
        let placement = replicas.iter().map(|&id| i64::from(id)).chain(devices).chain(names);
        Fingerprint {
            // Each loop's state names its parameters, so the configured ones may differ.
            controller: hash_numbers([self.program.get_code_hash() as i64, self.settings.state_size as i64]) as u32,
            timing: hash_numbers([timing.period_ns, timing.delay_bound_ns, timing.sensor_delay_ns]) as u16,
            placement: hash_numbers(placement.chain([shard.generation.into()])) as u16,
        }
    }

    /// The replicas of a shard refuse each other's datagrams for it unless this is equal. No other shard affects it.
    #[inline]
    pub fn get_fingerprint(&self, shard_id: ShardId) -> Fingerprint {
        self.fingerprints[self.find_shard_index(shard_id).expect("the shard is in the cluster")]
    }

    /// Returns a hash of the placement of all shards, by which an operator can compare two nodes.
    pub fn compute_placement_hash(&self) -> u16 {
        hash_numbers(self.fingerprints.iter().map(|fingerprint| fingerprint.placement.into())) as u16
    }

    #[must_use]
    pub fn with_generation(self, generation: u32, predecessors: Vec<Predecessor>) -> Self {
        Self { generation, predecessors, ..self }
    }

    /// See [`Program::list_parameter_values`].
    pub fn list_parameter_values(&self) -> Vec<(ParameterValues, Vec<LoopId>)> {
        self.program.list_parameter_values(self.get_loops())
    }

    /// The present names of the loops that are not masked.
    pub fn get_sites(&self) -> &Sites {
        &self.sites
    }

    /// What [`Self::with_sites`] has got.
    pub fn get_bound_sites(&self) -> &Sites {
        &self.bound_sites
    }

    /// True if the cluster has the loop, and it is not masked.
    pub fn has_loop(&self, loop_id: LoopId) -> bool {
        self.find_shard(loop_id).is_some_and(|shard| !shard.masked_loops.contains(&loop_id))
    }

    /// Those that are not masked, in ascending order.
    pub fn get_loops(&self) -> impl Iterator<Item = LoopId> + Clone {
        self.shards.iter().flat_map(Shard::get_active_loops)
    }

    pub fn get_loop_count(&self) -> LoopId {
        self.shards.iter().map(|shard| shard.count_active_loops(&shard.loops) as LoopId).sum()
    }

    /// The length of a table that is indexed by loop id.
    pub fn get_loop_id_end(&self) -> LoopId {
        self.shards.last().map_or(0, |shard| shard.loops.end)
    }

    /// The length of a table that is indexed by shard id.
    pub fn get_shard_id_end(&self) -> usize {
        self.shard_indexes.len()
    }

    /// Returns the index in [`Self::shards`].
    #[inline]
    pub fn find_shard_index(&self, shard_id: ShardId) -> Option<usize> {
        *self.shard_indexes.get(usize::from(shard_id))?
    }

    /// Panics if there is no such shard.
    pub fn get_shard(&self, shard_id: ShardId) -> &Shard {
        &self.shards[self.find_shard_index(shard_id).expect("the shard is in the cluster")]
    }

    /// The number of UDP ports that the shards of `node_id` span, from the port of its address.
    pub fn count_ports_of(&self, node_id: NodeId) -> usize {
        let offsets = self.shards.iter().filter_map(|shard| shard.port_offsets.get(&node_id));
        offsets.max().map_or(0, |&offset| usize::from(offset) + 1)
    }

    /// The number of loops in which `node_id` has a role, masked ones included.
    pub fn count_loops_of(&self, node_id: NodeId) -> usize {
        self.get_shards_of(node_id).map(|shard| shard.loops.len()).sum()
    }

    /// The shards in which `node_id` has a role. Their positions in this sequence are the node's lane indexes. For a
    /// sensor or actuator node, each has only that node's device and its loops.
    pub fn get_shards_of(&self, node_id: NodeId) -> impl Iterator<Item = &Shard> + Clone {
        let replicated = self.shards.iter().filter(move |shard| shard.has_member(node_id));
        replicated.chain(self.device_shards.iter().filter(move |shard| shard.find_device_index(node_id).is_some()))
    }

    pub fn find_shard(&self, loop_id: LoopId) -> Option<&Shard> {
        let shard = self.shards.get(self.shards.partition_point(|shard| shard.loops.end <= loop_id))?;
        shard.loops.contains(&loop_id).then_some(shard)
    }
}

fn hash_numbers(numbers: impl IntoIterator<Item = i64>) -> u64 {
    xxh3_64(&numbers.into_iter().flat_map(i64::to_le_bytes).collect::<Vec<_>>())
}
