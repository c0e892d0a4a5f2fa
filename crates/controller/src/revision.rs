//! The fingerprint of a controller, and the layout of its states.

use zerocopy::IntoBytes;

use crate::control_law::ControlLaw;
use crate::{ControllerRevision, Description, Parameter, math};

pub fn hash_words<const COUNT: usize>(words: [u64; COUNT]) -> u64 {
    math::hash_bytes(words.map(u64::to_le_bytes).as_flattened())
}

/// Stored states are bound to the fingerprint, so this is 0 for a controller that declares none of them.
fn hash_optional_declarations(law: &ControlLaw) -> u64 {
    let mut bytes = Vec::new();
    for Parameter { name, unit, range, default } in &law.parameters {
        bytes.extend(
            [name.as_bytes(), &[0], unit.as_bytes(), &[0], [*range.start(), *range.end(), *default].as_bytes()]
                .concat(),
        );
    }
    for (tag, setpoints) in [(1, &law.controller.get_trip_setpoints()), (2, &law.unknown_state_setpoints)] {
        bytes.extend(setpoints.iter().flat_map(|setpoints| [&[tag], setpoints.as_bytes()].concat()));
    }
    if bytes.is_empty() { 0 } else { math::hash_bytes(&bytes) }
}

pub fn compute_revision(law: &ControlLaw) -> ControllerRevision {
    let hash_texts = |texts: Vec<&str>| math::hash_bytes(texts.join("\0").as_bytes());
    let (controller, Description { version, channels, command_fields, .. }) = (&law.controller, &law.description);
    let description_hash = law.description.compute_hash(&law.plausible_ranges);
    ControllerRevision {
        version: *version,
        fingerprint: hash_words([
            description_hash,
            controller.get_state_size() as u64,
            controller.get_parameter_hash(),
            hash_optional_declarations(law),
        ]),
        channel_count: channels.len() as u16,
        channel_hash: hash_texts(channels.iter().flat_map(|channel| [&*channel.name, &channel.unit]).collect()),
        command_field_count: command_fields.len() as u8,
        command_field_hash: hash_texts(command_fields.iter().map(|field| &*field.name).collect()),
    }
}
