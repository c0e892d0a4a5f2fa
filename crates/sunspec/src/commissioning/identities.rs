//! Decides whether model 1 tells each piece of equipment from the others, and whether it belongs to another loop.

use crate::records::{EquipmentFile, EquipmentRecord};
use std::collections::{BTreeSet, HashMap};

fn has_common_point(first: &EquipmentRecord, second: &EquipmentRecord) -> bool {
    first.written_points.iter().any(|point| second.written_points.contains(point))
}

/// Returns each error with its loop's name, and sets `is_identity_unknown` in the `found` records.
pub fn find_identity_errors(
    found: Vec<&mut EquipmentRecord>,
    file: &EquipmentFile,
    accepts_unknown: bool,
) -> Vec<(String, String)> {
    let copies = Vec::from_iter(found.iter().map(|record| EquipmentRecord::clone(record)));
    let found_loops = BTreeSet::from_iter(copies.iter().map(|record| &record.loop_name));
    // By device: its present records, and those of the file.
    let (mut devices, mut errors) = (HashMap::<_, [Vec<_>; 2]>::new(), Vec::new());
    for record in file.records.values().flatten() {
        let [present, recorded] = devices.entry(record.identity.get_device()).or_default();
        present.extend((!found_loops.contains(&record.loop_name)).then_some(record));
        recorded.push(record);
    }
    copies.iter().for_each(|record| devices.entry(record.identity.get_device()).or_default()[0].push(record));
    for (record, copy) in found.into_iter().zip(&copies) {
        let EquipmentRecord { loop_name, endpoint, identity, .. } = copy;
        let [present, recorded] = &devices[&identity.get_device()];
        // One device can serve a loop at two addresses, such as an inverter and its battery.
        let twin = present.iter().find(|other| {
            other.endpoint != *endpoint && (other.loop_name != *loop_name || has_common_point(other, copy))
        });
        let doubt = twin.map(|twin| format!("{} has the same {identity}, so they may be one device", twin.endpoint));
        let doubt = doubt.or(identity.serial_number.is_empty().then(|| "1.SN is empty".into()));
        record.is_identity_unknown = doubt.is_some();
        let mut own_records = recorded.iter().filter(|other| other.loop_name == *loop_name);
        let is_confirmed =
            accepts_unknown || own_records.any(|other| other.endpoint == *endpoint && other.is_identity_unknown);
        let is_same_device = |other: &EquipmentRecord| doubt.is_none() || other.endpoint == *endpoint;
        let owner = recorded
            .iter()
            .find(|other| other.loop_name != *loop_name && has_common_point(other, copy) && is_same_device(other));
        let error = match (owner, &doubt) {
            (Some(owner), _) => format!(
                "{endpoint} has {identity}, which is commissioned for {0}: correct addresses or the site's key `loops`; to \
                 move it, command standby and delete {0} from {1}",
                owner.loop_name,
                file.path.display()
            ),
            (None, Some(doubt)) if !is_confirmed => format!(
                "the identity of {endpoint} is unknown: {doubt}. Check the addresses at the equipment, and then confirm them \
                 with --accept-unknown-identity"
            ),
            _ => continue,
        };
        errors.push((loop_name.clone(), error));
    }
    errors
}
