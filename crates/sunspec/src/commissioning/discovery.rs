//! Finds what a piece of equipment has, without a write. Only `check-sunspec` scans the list of models.

use crate::configuration::EquipmentGroup;
use crate::connection::{Connection, read_in_parts};
use crate::function::Function;
use crate::points::{Point, get_point};
use crate::records::{
    COMMON_MODEL_ID, EquipmentRecord, FunctionRecord, Identity, ModelRecord, READ_COUNT_MIN, count_used_registers,
    format_loop_name,
};
use crate::transport::{QUIET_TIMES, READ_COUNT_MAX, Transport, is_refusal};
use anyhow::{Context, Result, bail, ensure};
use std::sync::Arc;

/// The addresses at which the list of models may start, after the marker.
const BASE_ADDRESSES: [u16; 3] = [40000, 0, 50000];
/// "SunS".
const MARKER: [u16; 2] = [0x5375, 0x6e53];
const END_MODEL_IDS: [u16; 2] = [0xffff, 0];
/// Bounds the scan of equipment whose list does not end.
const MODEL_COUNT_MAX: usize = 256;
/// Each model that can show local control, with its point for the controller's heartbeat.
const CONTROL_MODELS: [(u16, &str); 2] = [(715, "ControllerHb"), (802, "CtrlHb")];

/// Replaces a connection that a probe has cost.
async fn reconnect_transport(transport: &mut Transport) -> Result<()> {
    transport.wait_for_retry().await;
    transport.start_cycle();
    transport.restore_connection().await;
    transport.check_connection()
}

/// Returns the address of the first model. It connects with each of the quiet times, until the equipment responds.
async fn find_first_model(transport: &mut Transport) -> Result<u16> {
    let mut detail = String::new();
    for _ in QUIET_TIMES {
        reconnect_transport(transport).await?;
        for address in BASE_ADDRESSES {
            match transport.read_registers(address, 2).await {
                Ok(registers) if registers == MARKER => return Ok(address + 2),
                Ok(_) => {}
                Err(error) => detail = format!(": {error}"),
            }
        }
    }
    bail!("no SunSpec marker at register 40000, 0 or 50000{detail}")
}

/// Returns the models, and the address of the first unreadable header, behind which there may be others.
async fn scan_models(transport: &mut Transport, group: &EquipmentGroup) -> Result<(Vec<ModelRecord>, Option<u16>)> {
    let (mut address, mut models, mut gap_address) = (find_first_model(transport).await?, Vec::new(), None);
    for _ in 0..MODEL_COUNT_MAX {
        let next_address = match transport.read_registers(address, 2).await {
            Ok(header) if END_MODEL_IDS.contains(&header[0]) => return Ok((models, gap_address)),
            Ok(header) => {
                models.push(ModelRecord { id: header[0], address, length: header[1] });
                u16::try_from(u32::from(address) + u32::from(header[1]) + 2).ok()
            }
            Err(error) if error.is::<tokio_modbus::ExceptionCode>() && !is_refusal(&error) => return Err(error),
            Err(_) => {
                reconnect_transport(transport).await?;
                transport.read_registers(models.first().map_or(address, |model| model.address), 2).await?;
                gap_address = gap_address.or(Some(address));
                group.scan_addresses.iter().copied().find(|&next_address| next_address > address)
            }
        };
        let Some(next_address) = next_address else { return Ok((models, gap_address)) };
        address = next_address;
    }
    bail!("the list has over {MODEL_COUNT_MAX} models")
}

/// Returns the most registers that one read of `model` may have, by bisection.
async fn find_read_count_max(transport: &mut Transport, model: ModelRecord) -> Result<u16> {
    let mut count = count_used_registers(model.id);
    let Err(error) = transport.read_registers(model.address, count).await else { return Ok(READ_COUNT_MAX) };
    let (mut accepted_count, mut refused_count) = (READ_COUNT_MIN - 1, count);
    while accepted_count + 1 < refused_count {
        reconnect_transport(transport).await?;
        // After a response, a lost connection is replaced without a quiet time.
        transport.read_registers(model.address, 2).await?;
        count = accepted_count.midpoint(refused_count);
        let is_accepted = transport.read_registers(model.address, count).await.is_ok();
        *if is_accepted { &mut accepted_count } else { &mut refused_count } = count;
    }
    ensure!(accepted_count >= READ_COUNT_MIN, "cannot read model {}: {error:#}", model.id);
    reconnect_transport(transport).await.map(|()| accepted_count)
}

/// See [`FunctionRecord::rating`].
async fn read_rating(connection: &mut Connection, function: &Function) -> Result<Option<f64>> {
    let Some(measurement) = function.measurement.filter(|_| function.is_absolute()) else { return Ok(None) };
    if connection.record.find_model(702).is_err() {
        return Ok(Some(0.0));
    }
    let names = if measurement.name == "W" { &["WMaxRtg"][..] } else { &["VarMaxInjRtg", "VarMaxAbsRtg"] };
    let model = connection.read_model(702).await?;
    Ok(Some(names.iter().filter_map(|name| get_point(702, name).decode_value(&model).ok()).fold(0.0, f64::max)))
}

/// Returns a connection whose record is complete, but for what only a write can show.
pub async fn discover_equipment(group: &EquipmentGroup, loop_index: usize) -> Result<Connection> {
    let mut transport = Transport::new(group.endpoints[loop_index].clone(), group.request_timeout);
    let (listed_models, gap_address) = scan_models(&mut transport, group).await?;
    let count_instances = |model_id| listed_models.iter().filter(|model| model.id == model_id).count();
    let hint = gap_address.map(|address| format!(", and register {address} is unreadable: see scan_addresses"));
    let mut model_ids = group.list_mapped_models();
    model_ids.extend(CONTROL_MODELS.map(|(id, _)| id).into_iter().filter(|&id| count_instances(id) > 0));
    for &model_id in &model_ids {
        let count = count_instances(model_id);
        ensure!(count > 0, "the equipment does not list model {model_id}{}", hint.unwrap_or_default());
        ensure!(count == 1, "the equipment lists model {model_id} {count} times, but a mapping can use only one");
    }
    if let Some(address) = gap_address.filter(|_| group.local_control.is_none()) {
        bail!(
            "the list of models is unreadable at register {address}, which may hide local control: add a line such as \
             local_control = [\"802.LocRemCtl\"] with each such point that the equipment has"
        );
    }
    // Equipment with several parts may have a model 1 for each. The first describes the whole.
    let common_model =
        *listed_models.first().filter(|model| model.id == COMMON_MODEL_ID).context("model 1 is not the first")?;
    let is_usable =
        |model: &ModelRecord| (3..=model.length.saturating_add(2)).contains(&count_used_registers(model.id));
    let other_models = listed_models[1..].iter().filter(|model| count_instances(model.id) == 1).copied();
    let models = Vec::from_iter([common_model].into_iter().chain(other_models).filter(is_usable));
    model_ids.insert(COMMON_MODEL_ID);
    let mut record = EquipmentRecord {
        loop_name: format_loop_name(group, loop_index),
        endpoint: transport.endpoint.to_string(),
        written_points: group.setpoints.iter().map(|mapping| mapping.get_exclusive_point()).collect(),
        models,
        ..EquipmentRecord::default()
    };
    for &model_id in &model_ids {
        ensure!(record.find_model(model_id).is_ok(), "model {model_id} is shorter than its definition");
    }
    let longest_model = record.models.iter().max_by_key(|model| count_used_registers(model.id));
    record.read_count_max = find_read_count_max(&mut transport, *longest_model.expect("there is model 1")).await?;
    let common_registers = read_in_parts(&mut transport, common_model, record.read_count_max).await?.concat();
    record.identity = Identity::decode_model(&common_registers);
    record.padded_identity = Some(Identity::decode_with_padding(&common_registers));
    record.zero_models = vec![703, 704, 705, 706, 711, 712, 715];
    record.zero_models.extend((record.identity == Identity::default()).then_some(COMMON_MODEL_ID));
    let mut connection = Connection::from_transport(transport, Arc::new(record.clone()));
    connection.start_cycle().await?;
    for (model_id, heartbeat) in CONTROL_MODELS.into_iter().filter(|(id, _)| model_ids.contains(id)) {
        let model = connection.read_model(model_id).await?;
        let find_point = |name| Some(get_point(model_id, name)).filter(|point| point.decode_integer(&model).is_some());
        record.local_control.extend(find_point("LocRemCtl"));
        record.heartbeats.extend(find_point(heartbeat));
        if model_id == 802 {
            record.has_battery_heartbeat = Some(find_point("Hb").is_some());
        }
        // Zeros would read as remote control. A heartbeat that counts, or is not implemented, rules them out.
        if model_id == 715 && get_point(715, "DERHb").decode_integer(&model) != Some(0) {
            record.zero_models.retain(|&id| id != 715);
        }
    }
    record.local_control = group.local_control.clone().unwrap_or(record.local_control);
    for function in group.list_functions() {
        let model = connection.read_model(704).await?;
        let is_implemented = |point: &Point| point.decode_integer(&model).is_some();
        record.functions.push(FunctionRecord {
            point: function.point,
            scale_factor: function.point.decode_scale_factor(&model)?,
            mode: function.mode.map(|(_, integer)| integer as i64),
            has_revert_timer: function.is_limit() && is_implemented(function.revert_time),
            gain: None,
            rating: read_rating(&mut connection, function).await?,
        });
    }
    connection.record = Arc::new(record);
    Ok(connection)
}
