//! Where the list of models may continue after an unreadable header. The list is linked by the lengths in its headers.

use std::collections::HashMap;

pub const END_MODEL_ID: u16 = 0xffff;
/// It has the point for local control.
pub const BATTERY_MODEL_ID: u16 = 802;
const BATTERY_MODEL_LENGTH: u16 = 62;
/// The id and the length of the models that have a fixed length, by id.
const STANDARD_LENGTHS: [(u16, u16); 8] =
    [(1, 66), (1, 65), (701, 153), (702, 50), (703, 17), (704, 65), (713, 7), (BATTERY_MODEL_ID, BATTERY_MODEL_LENGTH)];

/// A guess at the unreadable part of the list.
pub struct Gap {
    /// The id and the address of each model in it.
    pub models: Vec<(u16, u16)>,
    /// The address of the next header.
    pub end_address: u16,
    /// The id that an earlier scan has read there.
    pub next_model_id: Option<u16>,
}

impl Gap {
    /// Returns whether this gap, which starts at `address`, has the length of a battery model and no known model.
    pub fn may_be_battery(&self, address: u16) -> bool {
        self.end_address - address == BATTERY_MODEL_LENGTH + 2
            && (self.next_model_id.is_none() || self.models.is_empty())
    }

    /// Returns whether `header`, read at `end_address`, supports this guess.
    pub fn matches_header(&self, header: [u16; 2]) -> bool {
        match self.next_model_id {
            Some(model_id) => header[0] == model_id,
            None => matches!(header, [701..=715 | 801..=809, 1..=4096] | [END_MODEL_ID, 0]),
        }
    }
}

/// Returns the id and the address of each of `known_addresses` from `address` on, in the order of the list.
pub fn list_known_models(address: u16, known_addresses: &HashMap<u16, u16>) -> Vec<(u16, u16)> {
    let mut models = Vec::from_iter(known_addresses.iter().map(|(&id, &start)| (id, start)));
    models.retain(|&(_, start)| start >= address);
    models.sort_unstable_by_key(|&(id, start)| (start, id));
    models
}

/// Returns the guesses for the unreadable header at `address`, the likeliest first. `previous_model_id` is that of the
/// model before it, and `known_addresses` are from earlier scans, by model id.
pub fn list_gaps(address: u16, previous_model_id: u16, known_addresses: &HashMap<u16, u16>) -> Vec<Gap> {
    let models = list_known_models(address, known_addresses);
    let known_gaps =
        models.iter().enumerate().filter(|(_, (_, start))| *start > address).map(|(index, &(id, start))| Gap {
            models: models[..index].to_vec(),
            end_address: start,
            next_model_id: Some(id),
        });
    // Most equipment lists its models by ascending id.
    let mut lengths = STANDARD_LENGTHS;
    lengths.sort_by_key(|&(id, _)| id <= previous_model_id);
    let standard_gaps = lengths.into_iter().filter_map(|(id, length)| {
        Some(Gap { models: vec![(id, address)], end_address: address.checked_add(length + 2)?, next_model_id: None })
    });
    known_gaps.chain(standard_gaps).collect()
}
