//! Reads and writes the models of commissioned equipment, and only while it is that equipment.

use crate::configuration::EquipmentGroup;
use crate::points::{Kind, POINTS, Setting};
use crate::records::{
    COMMISSION_COMMAND, COMMON_MODEL_ID, EquipmentRecord, IDENTITY_FIELDS, Identity, ModelRecord, count_used_registers,
};
use crate::socket::SocketHandle;
use crate::transport::{QUIET_TIMES, Transport};
use crate::unit_outage::OutageTracker;
use anyhow::{Context, Result, bail, ensure};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// Between two comparisons of model 1 on one connection.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(1);
/// Once the reads or the writes of a model have cost this many connections in a row, each further loss suspends them for
/// as many request timeouts.
const BACKOFF_LOSS_COUNT: u32 = 2;
/// One wrong response makes two successive reads differ from their predecessors.
const SPLIT_READ_ATTEMPT_COUNT: usize = 3;
/// The models of the powers, the setpoints and the temperatures. Model 802 is also read on equipment that implements none of it.
const SIGNED_VALUE_MODEL_IDS: [u16; 3] = [701, 704, 803];

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Access {
    Read,
    Write,
}

struct Backoff {
    loss_count: u32,
    lost_at: Instant,
    cause: String,
}

/// Reads `model` in requests of at most `count_max` registers, which split no point. Returns each response.
pub async fn read_in_parts(transport: &mut Transport, model: ModelRecord, count_max: u16) -> Result<Vec<Vec<u16>>> {
    let (mut parts, mut start, count) = (Vec::new(), 0, count_used_registers(model.id));
    let field_starts = IDENTITY_FIELDS.iter().map(|field| field.start).filter(|_| model.id == COMMON_MODEL_ID);
    let point_starts = POINTS.iter().filter(|point| point.model_id == model.id).map(|point| point.offset);
    let boundaries = field_starts.chain(point_starts).chain([count]);
    while start < count {
        let end_max = start + count_max;
        let end = boundaries.clone().filter(|end| (start + 1..=end_max).contains(end)).max().unwrap_or(end_max);
        parts.push(transport.read_registers(model.address.saturating_add(start), end - start).await?);
        start = end;
    }
    Ok(parts)
}

/// What a read in several requests has shown.
#[derive(Default)]
struct SplitRead {
    scale_factors: Vec<u16>,
    /// The indexes of the responses that had only zeros.
    zero_part_indexes: BTreeSet<usize>,
}

pub struct Connection {
    pub transport: Transport,
    pub record: Arc<EquipmentRecord>,
    /// When model 1 last matched on the present connection.
    verified_at: Option<Instant>,
    /// By model id: how its last response differed from `record`.
    mismatches: BTreeMap<u16, String>,
    /// By model id: its last read, if that took several requests.
    split_reads: HashMap<u16, SplitRead>,
    backoffs: HashMap<(u16, Access), Backoff>,
}

impl Connection {
    pub fn new(group: &EquipmentGroup, loop_index: usize, record: &EquipmentRecord) -> Self {
        let transport = Transport::new(group.endpoints[loop_index].clone(), group.request_timeout);
        Self::from_transport(transport, Arc::new(record.clone()))
    }

    pub fn from_transport(transport: Transport, record: Arc<EquipmentRecord>) -> Self {
        let (mismatches, split_reads, backoffs) = Default::default();
        Self { transport, record, verified_at: None, mismatches, split_reads, backoffs }
    }

    /// See [`Transport::clone_unconnected`].
    pub fn clone_unconnected(&self) -> Self {
        Self::from_transport(self.transport.clone_unconnected(), self.record.clone())
    }

    /// See [`Transport::attach_to_socket`].
    pub fn attach_to_socket(&mut self, socket: &SocketHandle) -> Result<()> {
        self.verified_at = None;
        self.transport.attach_to_socket(socket)
    }

    /// Returns whether the model's last read has cost the connection.
    pub fn has_lost_read(&self, model_id: u16) -> bool {
        self.backoffs.contains_key(&(model_id, Access::Read))
    }

    /// Returns whether the equipment has shown another identity or another model than the commissioned ones.
    pub fn has_mismatch(&self) -> bool {
        !self.mismatches.is_empty()
    }

    /// Fails unless the present connection leads to the commissioned equipment.
    pub fn check_verification(&self) -> Result<()> {
        self.transport.check_connection()?;
        if let Some(mismatch) = self.mismatches.values().next() {
            bail!("{mismatch}: correct the address, or run {COMMISSION_COMMAND}");
        }
        self.verified_at.map(|_| ()).context("model 1 has not been read on this connection")
    }

    /// Connects with each of the quiet times, until the equipment responds.
    pub async fn open_connection(&mut self) -> Result<()> {
        for _ in 1..QUIET_TIMES.len() {
            if self.start_cycle().await.is_ok() {
                return Ok(());
            }
            self.transport.wait_for_retry().await;
        }
        self.start_cycle().await
    }

    /// Connects and verifies the equipment, as far as that is due.
    pub async fn start_cycle(&mut self) -> Result<()> {
        self.transport.start_cycle();
        self.restore_connection().await;
        self.transport.check_connection()?;
        if self.verified_at.is_none_or(|time| time.elapsed() >= VERIFICATION_INTERVAL) || self.has_mismatch() {
            self.verify_identity().await?;
        }
        for model_id in Vec::from_iter(self.mismatches.keys().copied()) {
            _ = self.fetch_model(model_id).await;
        }
        self.check_verification()
    }

    /// Replaces a connection that one request has cost. If that fails, the next request gives the cause.
    pub async fn restore_connection(&mut self) {
        if self.transport.restore_connection().await {
            self.verified_at = None;
            _ = self.verify_identity().await;
        }
    }

    fn record_mismatch(&mut self, model_id: u16, mismatch: String) -> Result<()> {
        self.mismatches.insert(model_id, mismatch);
        self.check_verification()
    }

    pub async fn verify_identity(&mut self) -> Result<()> {
        let model = self.fetch_model(COMMON_MODEL_ID).await.context("cannot read model 1")?;
        let expected = &self.record.identity;
        let padded_identity = Some(Identity::decode_with_padding(&model)).filter(|identity| identity == expected);
        let identity = padded_identity.unwrap_or_else(|| Identity::decode_model(&model));
        if identity != *expected {
            self.verified_at = None;
            return self.record_mismatch(COMMON_MODEL_ID, format!("found {identity}, expected {expected}"));
        }
        self.verified_at = Some(Instant::now());
        Ok(())
    }

    /// Lets every model be tried at once.
    pub fn clear_backoffs(&mut self) {
        self.backoffs.clear();
        self.transport.outage_tracker = OutageTracker::default();
    }

    /// Fails without a request while this access is suspended, so that its timeouts do not hold back the other models.
    async fn start_access(&mut self, model_id: u16, access: Access) -> Result<()> {
        self.restore_connection().await;
        self.check_verification()?;
        if let Some(Backoff { loss_count: BACKOFF_LOSS_COUNT.., lost_at, cause }) =
            self.backoffs.get(&(model_id, access))
        {
            ensure!(lost_at.elapsed() >= BACKOFF_LOSS_COUNT * self.transport.request_timeout, "{cause}");
        }
        Ok(())
    }

    fn finish_access(&mut self, model_id: u16, access: Access) {
        let loss_count =
            self.backoffs.remove(&(model_id, access)).map_or(1, |backoff| backoff.loss_count.saturating_add(1));
        if let Err(cause) = self.transport.check_connection() {
            let backoff = Backoff { loss_count, lost_at: Instant::now(), cause: cause.to_string() };
            self.backoffs.insert((model_id, access), backoff);
        }
    }

    /// A value and its scale factor can be in different requests. They belong together if the scale factors, which end
    /// each model, were the same in the previous read.
    ///
    /// A response of zeros may be the equipment's or a failing bridge's. It counts if the previous read had it too, and the
    /// model's header has been read between the two.
    async fn read_consistent_parts(&mut self, model: ModelRecord) -> Result<Vec<u16>> {
        let count_max = self.record.read_count_max;
        for _ in 0..SPLIT_READ_ATTEMPT_COUNT {
            let parts = read_in_parts(&mut self.transport, model, count_max).await?;
            let registers = parts.concat();
            if parts.len() == 1 {
                return Ok(registers);
            }
            let points = POINTS.iter().filter(|point| point.model_id == model.id && point.kind == Kind::Sunssf);
            let is_zero_part = |&index: &usize| parts[index].iter().all(|&register| register == 0);
            let read = SplitRead {
                scale_factors: points.map(|point| registers[usize::from(point.offset)]).collect(),
                zero_part_indexes: (0..parts.len()).filter(is_zero_part).collect(),
            };
            let previous = self.split_reads.remove(&model.id).unwrap_or_default();
            let has_header = !read.zero_part_indexes.contains(&0);
            let are_zeros_confirmed = read.zero_part_indexes.is_subset(&previous.zero_part_indexes);
            let is_consistent = are_zeros_confirmed && read.scale_factors == previous.scale_factors;
            if has_header {
                self.split_reads.insert(model.id, read);
            }
            if has_header && is_consistent {
                return Ok(registers);
            }
        }
        bail!("its scale factors or its responses of zeros change between reads of {count_max} registers")
    }

    async fn fetch_model(&mut self, model_id: u16) -> Result<Vec<u16>> {
        let model @ ModelRecord { address, length, .. } = self.record.find_model(model_id)?;
        let registers = self.read_consistent_parts(model).await?;
        let checked_registers = &registers[if self.record.zero_models.contains(&model_id) { 0 } else { 2 }..];
        ensure!(checked_registers.iter().any(|&register| register != 0), "all its registers are 0");
        // A communication card that has lost its equipment answers with 0xFFFF, which signed points would take for -1.
        let lacks_values = registers[2..].iter().all(|&register| register == u16::MAX);
        ensure!(!(lacks_values && SIGNED_VALUE_MODEL_IDS.contains(&model_id)), "all its registers are 0xFFFF");
        self.mismatches.remove(&model_id);
        if let [id, found_length] = registers[..2]
            && [id, found_length] != [model_id, length]
        {
            let found = format!("register {address} has model {id} of length {found_length}");
            self.record_mismatch(model_id, format!("{found}, expected {model_id} of length {length}"))?;
        }
        Ok(registers)
    }

    /// Returns a model's registers from its id on.
    pub async fn read_model(&mut self, model_id: u16) -> Result<Vec<u16>> {
        let result = async {
            self.start_access(model_id, Access::Read).await?;
            let mut result = self.fetch_model(model_id).await;
            if self.transport.was_closed_by_equipment() {
                self.start_access(model_id, Access::Read).await?;
                result = self.fetch_model(model_id).await;
            }
            self.finish_access(model_id, Access::Read);
            result
        };
        result.await.with_context(|| format!("cannot read model {model_id}"))
    }

    pub async fn write_setting(&mut self, setting: Setting) -> Result<()> {
        self.write_point(setting, true).await
    }

    /// It is executed at most once, since a repeat could undo an action at the equipment's panel.
    pub async fn write_arming_setting(&mut self, setting: Setting) -> Result<()> {
        self.write_point(setting, false).await
    }

    async fn write_point(&mut self, (point, integer): Setting, is_repeatable: bool) -> Result<()> {
        let result = async {
            self.start_access(point.model_id, Access::Write).await?;
            let address = self.record.find_model(point.model_id)?.address.saturating_add(point.offset);
            let result = self.transport.write_registers(address, &point.encode_integer(integer), is_repeatable).await;
            self.finish_access(point.model_id, Access::Write);
            result
        };
        result.await.with_context(|| format!("cannot write {point}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::response_filter::ResponseFilter;
    use crate::test_support::{create_example_group, create_model};
    use crate::transport::{Endpoint, READ_COUNT_MAX};
    use quorumloop_configuration::Address;
    use quorumloop_gateway::LimitSource;
    use std::io::{Read, Write};
    use std::net::TcpListener;

    const BASE_ADDRESS: u16 = 40000;

    /// Serves `registers` from [`BASE_ADDRESS`] on one connection, and changes a byte in a quarter of the responses.
    fn serve_mutated_responses(listener: TcpListener, registers: &[u16], seed: u64) -> std::io::Result<()> {
        let (mut stream, mut generator, mut request) = (listener.accept()?.0, fastrand::Rng::with_seed(seed), [0; 12]);
        drop(listener);
        loop {
            stream.read_exact(&mut request)?;
            let offset = u16::from_be_bytes([request[8], request[9]]).wrapping_sub(BASE_ADDRESS);
            let values = registers.iter().chain(std::iter::repeat(&0)).skip(offset.into());
            let size = 2 * request[11];
            let mut response = [&request[..5], &[size + 3], &request[6..8], &[size]].concat();
            response.extend(values.flat_map(|value| value.to_be_bytes()).take(size.into()));
            if generator.u8(..4) == 0 {
                let index = generator.usize(..response.len());
                response[index] = generator.u8(..);
            }
            stream.write_all(&response)?;
        }
    }

    #[test]
    fn mutated_responses_give_a_whole_model_or_an_error() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (configuration, group) = create_example_group();
        let mut filter = ResponseFilter::new(group.into(), LimitSource::new(&configuration, 0));
        let mut accepted_count = 0;
        for (seed, model_id) in (0..300).zip([701, 802].into_iter().cycle()) {
            let (listener, model) = (TcpListener::bind("127.0.0.1:0").unwrap(), create_model(model_id, &[]));
            let address = Address::try_from(listener.local_addr().unwrap().to_string()).unwrap();
            let length = model.len() as u16 - 2;
            let registers = [&[1, 66], &[0; 66][..], &[model_id, length], &model[2..]].concat();
            std::thread::spawn(move || serve_mutated_responses(listener, &registers, seed));
            let models = [(1, 0, 66), (model_id, 68, length)].map(|(id, offset, length)| ModelRecord {
                id,
                address: BASE_ADDRESS + offset,
                length,
            });
            let record = EquipmentRecord {
                models: models.into(),
                zero_models: vec![1],
                read_count_max: READ_COUNT_MAX,
                ..Default::default()
            };
            let transport =
                Transport::new(Endpoint { address, unit_id: 1, shares_bridge: false }, Duration::from_millis(100));
            let mut connection = Connection::from_transport(transport, record.into());
            let response = runtime.block_on(async {
                connection.start_cycle().await?;
                connection.read_model(model_id).await
            });
            if let Ok(registers) = filter.filter_response(model_id, response) {
                assert_eq!((registers[0], registers.len()), (model_id, model.len()), "seed {seed}");
                accepted_count += 1;
            }
        }
        assert!((1..300).contains(&accepted_count), "accepted_count is {accepted_count}");
    }
}
