//! What identifies a controller to other replicas, in stored state and in recordings. No step is executed for it.

use std::io;
use std::sync::OnceLock;

use object::read::elf::ElfFile64;
use object::{NativeEndian, Object, ReadCache};

use zerocopy::IntoBytes;

use super::Program;
use crate::control_law::ControlLaw;
use crate::erased_controller::CodeIdentity;
use crate::{ControllerIdentity, ControllerRevision, Description, Parameter, math};

fn hash_words<const COUNT: usize>(words: [u64; COUNT]) -> u64 {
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

pub(super) fn compute_revision(law: &ControlLaw) -> ControllerRevision {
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

/// The linker's build id, if there is one, saves reading the whole file.
fn hash_executable() -> io::Result<u64> {
    const PATH: &str = "/proc/self/exe";
    let reader = ReadCache::new(std::fs::File::open(PATH)?);
    match ElfFile64::<NativeEndian, _>::parse(&reader).and_then(|file| file.build_id()) {
        Ok(Some(build_id)) => Ok(math::hash_bytes(build_id)),
        _ => Ok(math::hash_bytes(&std::fs::read(PATH)?)),
    }
}

impl Program {
    /// Returns a hash of the description, the state size, and the parameter hash or the controller's file. Stored states, commands
    /// and recordings are bound to it. It is the same in every program that has this controller.
    pub fn get_fingerprint(&self) -> u64 {
        self.revision.fingerprint
    }

    /// Returns the fingerprint, and the layout of the controller's states.
    pub fn get_revision(&self) -> &ControllerRevision {
        &self.revision
    }

    /// Returns the name and the revision that stored files record.
    pub fn get_identity(&self) -> ControllerIdentity {
        ControllerIdentity { name: self.law.description.name.clone(), revision: Some(self.revision) }
    }

    /// Returns a hash of the fingerprint and of all other code that determines a step. Replicas refuse peers with another one.
    pub fn get_code_hash(&self) -> u64 {
        static EXECUTABLE_HASH: OnceLock<u64> = OnceLock::new();
        // An executable that cannot be read equals no other.
        let create_unique_hash = |_| std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0);
        if let Some(module) = self.law.controller.get_module() {
            return hash_words([self.get_fingerprint(), module.get_rule_version().into()]);
        }
        match self.law.controller.get_code_identity() {
            CodeIdentity::Declared | CodeIdentity::File => self.get_fingerprint(),
            CodeIdentity::Executable => hash_words([
                self.get_fingerprint(),
                *EXECUTABLE_HASH.get_or_init(|| hash_executable().unwrap_or_else(create_unique_hash)),
            ]),
        }
    }

    /// False if no release can have given this controller `fingerprint`. Up to 0.4.0, it also covered the results of synthetic
    /// steps, unless the controller was identified by its file.
    pub fn may_have_former_fingerprint(&self, fingerprint: u64) -> bool {
        !matches!(self.law.controller.get_code_identity(), CodeIdentity::File) || fingerprint == self.get_fingerprint()
    }

    /// Returns the program that stands for another one, which has `fingerprint`.
    pub fn with_fingerprint(&self, fingerprint: u64) -> Self {
        Self { revision: ControllerRevision { fingerprint, ..self.revision }, ..self.clone() }
    }
}
