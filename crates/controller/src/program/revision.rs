//! What identifies a controller to other replicas, in stored state and in recordings. No step is executed for it.

use std::io;
use std::sync::OnceLock;

use object::read::elf::ElfFile64;
use object::{NativeEndian, Object, ReadCache};

use super::Program;
use crate::erased_controller::CodeIdentity;
use crate::revision::hash_words;
use crate::{ControllerIdentity, ControllerRevision, math};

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
        if let Some(module) = self.module.as_deref() {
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
