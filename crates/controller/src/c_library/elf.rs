//! Reads a library's ELF tables: binds its imports, and refuses those whose results can differ between hosts.

use std::mem::ManuallyDrop;
use std::ops::Range;

use libloading::os::unix::{Library, RTLD_GLOBAL, RTLD_NOW};
use object::elf::{self, FileHeader64, Sym64};
use object::read::elf::{Dyn, FileHeader, SectionHeader, SectionTable, Sym};
use object::{NativeEndian, U16, U64};

use super::allocation::find_allocation_function;
use super::instructions::check_instructions;
use super::pinned_math::{find_pinned_function, is_exact_function};

const NOP_OPCODE: u8 = 0x90;
pub const ENTRY_NAME: &[u8] = b"quorumloop_get_controller";
const ENDIAN: NativeEndian = NativeEndian;
/// The C and C++ run-time libraries. Any other dependency would be neither hashed, sealed nor bound to the pinned math.
const SYSTEM_LIBRARIES: [&str; 9] =
    ["ld-linux", "libc.", "libdl.", "libgcc_s.", "libm.", "libmvec.", "libpthread.", "librt.", "libstdc++."];
const INDIRECT_RELOCATION: u32 =
    if cfg!(target_arch = "x86_64") { elf::R_X86_64_IRELATIVE } else { elf::R_AARCH64_IRELATIVE };
const DISPATCH_REASON: &str = "it selects code by processor model (an ifunc), so hosts can compute different results; \
    build it without target_clones, and link libm dynamically";

type Sections<'a> = SectionTable<'a, FileHeader64<NativeEndian>>;

/// Rewrites the dynamic symbols in `image`, the bytes of a shared library. An imported math function becomes a local
/// symbol with the absolute address of the pinned one, so the library's initializers use that too.
pub fn bind_imports(image: &mut [u8]) -> Result<(), String> {
    let original = image.to_vec();
    let sections = FileHeader64::parse(&*original).and_then(|header| header.sections(ENDIAN, &*original));
    let sections = sections.map_err(describe_format_error)?;
    check_dependencies(&sections, &original)?;
    let symbols = sections.symbols(ENDIAN, &*original, elf::SHT_DYNSYM).map_err(describe_format_error)?;
    let table = sections.section(symbols.section()).map_err(|_| "it has no section with dynamic symbols")?;
    let entries = image[table.sh_offset(ENDIAN) as usize..].chunks_exact_mut(size_of::<Sym64<NativeEndian>>());
    let system_math = SystemMath::open_libraries()?;
    for (symbol, entry) in symbols.iter().zip(entries) {
        let name = String::from_utf8_lossy(symbols.symbol_name(ENDIAN, symbol).map_err(describe_format_error)?);
        entry.copy_from_slice(object::bytes_of(&bind_symbol(*symbol, &name, &system_math)?));
    }
    Ok(())
}

pub fn check_code_sections(image: &[u8]) -> Result<(), String> {
    let sections = FileHeader64::parse(image).and_then(|header| header.sections(ENDIAN, image));
    let sections: Sections = sections.map_err(describe_format_error)?;
    let is_decodable = |flags| cfg!(target_arch = "x86_64") && flags & u64::from(elf::SHF_EXECINSTR) != 0;
    // `-static-libstdc++` links these functions, which execute `cpuid`, whether or not the library calls them.
    let mut ignored_ranges = Vec::new();
    for symbols in [elf::SHT_SYMTAB, elf::SHT_DYNSYM].into_iter().flat_map(|kind| sections.symbols(ENDIAN, image, kind))
    {
        let is_ignored = |symbol: &&Sym64<NativeEndian>| {
            symbols.symbol_name(ENDIAN, symbol).is_ok_and(|name| name.starts_with(b"_ZNSt13random_device"))
        };
        let get_range = |symbol: &Sym64<NativeEndian>| (symbol.st_value(ENDIAN), symbol.st_size(ENDIAN) as usize);
        ignored_ranges.extend(symbols.iter().filter(is_ignored).map(get_range));
    }
    sections.iter().filter(|section| is_decodable(section.sh_flags(ENDIAN))).try_for_each(|section| {
        let mut code = section.data(ENDIAN, image).map_err(describe_format_error)?.to_vec();
        for &(address, size) in &ignored_ranges {
            let offset = address.wrapping_sub(section.sh_addr(ENDIAN)) as usize;
            code.iter_mut().skip(offset).take(size).for_each(|byte| *byte = NOP_OPCODE);
        }
        check_instructions(&code)
    })
}

/// Returns the addresses of the library's writable sections, given the address at which `quorumloop_get_controller`
/// has been loaded.
pub fn find_global_variables(image: &[u8], entry_address: usize) -> Option<Vec<Range<usize>>> {
    let sections: Sections = FileHeader64::parse(image).ok()?.sections(ENDIAN, image).ok()?;
    let symbols = sections.symbols(ENDIAN, image, elf::SHT_DYNSYM).ok()?;
    let entry = symbols.iter().find(|symbol| symbols.symbol_name(ENDIAN, symbol) == Ok(ENTRY_NAME))?;
    let load_offset = entry_address.wrapping_sub(entry.st_value(ENDIAN) as usize);
    let is_variable = |flags| {
        flags & u64::from(elf::SHF_ALLOC | elf::SHF_WRITE | elf::SHF_TLS) == u64::from(elf::SHF_ALLOC | elf::SHF_WRITE)
    };
    let ranges = sections.iter().filter(|section| is_variable(section.sh_flags(ENDIAN))).map(|section| {
        let start = load_offset.wrapping_add(section.sh_addr(ENDIAN) as usize);
        start..start + section.sh_size(ENDIAN) as usize
    });
    Some(ranges.collect())
}

fn describe_format_error(error: object::Error) -> String {
    format!("it is not a 64-bit ELF shared library for this processor: {error}")
}

fn bind_symbol(
    mut symbol: Sym64<NativeEndian>,
    name: &str,
    system_math: &SystemMath,
) -> Result<Sym64<NativeEndian>, String> {
    let replacement = find_pinned_function(name).or_else(|| find_allocation_function(name));
    if !symbol.is_undefined(ENDIAN) {
        if symbol.st_type() == elf::STT_GNU_IFUNC {
            return Err(DISPATCH_REASON.to_owned());
        }
        // The dynamic loader gives all libraries one copy of a unique symbol, such as an inline variable of C++, even with
        // `RTLD_LOCAL`. A later version of a controller would get the constants of an earlier one.
        if symbol.st_bind() == elf::STB_GNU_UNIQUE {
            symbol.set_st_info(elf::STB_GLOBAL, symbol.st_type());
        }
        // The library's own `step` or `sin` would otherwise yield to that of the process. A weak symbol is meant to.
        if symbol.st_bind() == elf::STB_GLOBAL || system_math.has_function(name) {
            symbol.st_other = elf::STV_PROTECTED;
        }
    } else if let Some(address) = replacement {
        symbol.set_st_info(elf::STB_LOCAL, elf::STT_FUNC);
        (symbol.st_other, symbol.st_shndx) = (elf::STV_HIDDEN, U16::new(ENDIAN, elf::SHN_ABS));
        symbol.st_value = U64::new(ENDIAN, address.expose_provenance() as u64);
    } else if system_math.has_function(name) && !is_exact_function(name) {
        return Err(format!(
            "it calls {name} of the system's math library, whose results can differ between hosts; use the real float \
             and double functions of math.h, without -ffast-math"
        ));
    }
    Ok(symbol)
}

fn check_dependencies(sections: &Sections, image: &[u8]) -> Result<(), String> {
    if let Some((entries, link)) = sections.dynamic(ENDIAN, image).map_err(describe_format_error)? {
        let strings = sections.strings(ENDIAN, image, link).map_err(describe_format_error)?;
        for entry in entries.iter().filter(|entry| entry.tag32(ENDIAN) == Some(elf::DT_NEEDED)) {
            let name = String::from_utf8_lossy(entry.string(ENDIAN, strings).map_err(describe_format_error)?);
            if !SYSTEM_LIBRARIES.iter().any(|prefix| name.starts_with(prefix)) {
                return Err(format!("it depends on {name}, which can differ between hosts; link that statically"));
            }
        }
    }
    let tables = sections.iter().filter_map(|section| section.rela(ENDIAN, image).ok().flatten());
    match tables
        .flat_map(|(relocations, _)| relocations)
        .any(|entry| entry.r_type(ENDIAN, false) == INDIRECT_RELOCATION)
    {
        true => Err(DISPATCH_REASON.to_owned()),
        false => Ok(()),
    }
}

struct SystemMath {
    /// Stays loaded, so that a library linked without `-lm` finds the exact functions.
    math_library: ManuallyDrop<Library>,
    c_library: Library,
}

impl SystemMath {
    fn open_libraries() -> Result<Self, String> {
        // SAFETY: these are the system's libraries, whose initializers have no precondition.
        let open_library =
            |name| unsafe { Library::open(Some(name), RTLD_NOW | RTLD_GLOBAL) }.map_err(|error| error.to_string());
        Ok(Self { math_library: ManuallyDrop::new(open_library("libm.so.6")?), c_library: open_library("libc.so.6")? })
    }

    /// Includes the vector and the finite-only variants, which `-ffast-math` selects.
    fn has_function(&self, name: &str) -> bool {
        // SAFETY: the address is not used.
        let is_in = |library: &Library| unsafe { library.get::<*const ()>(name.as_bytes()) }.is_ok();
        // A search of the math library includes its dependencies.
        (is_in(&self.math_library) && !is_in(&self.c_library))
            || name.starts_with("_ZGV") && !name[4..].starts_with(['N', 'Z'])
            || name.starts_with("__") && name.ends_with("_finite")
    }
}
