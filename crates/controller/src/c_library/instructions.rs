//! Refuses x86-64 instructions whose results can differ between hosts.

use iced_x86::{Decoder, DecoderOptions, Mnemonic};

/// `code` is an executable section.
pub fn check_instructions(code: &[u8]) -> Result<(), String> {
    for instruction in Decoder::new(64, code, DecoderOptions::NONE) {
        if let Some(reason) = find_host_dependence(instruction.mnemonic()) {
            let name = format!("{:?}", instruction.mnemonic()).to_lowercase();
            return Err(format!("it has the instruction {name}, so hosts can compute different results; {reason}"));
        }
    }
    Ok(())
}

fn find_host_dependence(mnemonic: Mnemonic) -> Option<&'static str> {
    use Mnemonic::*;
    match mnemonic {
        Cpuid => Some("remove __builtin_cpu_supports and other tests of the processor model"),
        // Loads, stores and comparisons are exact, and a call of `nexttoward` needs them.
        Fadd | Faddp | Fiadd | Fsub | Fsubp | Fsubr | Fsubrp | Fisub | Fisubr | Fmul | Fmulp | Fimul | Fdiv | Fdivp
        | Fdivr | Fdivrp | Fidiv | Fidivr | Fsqrt | Fsin | Fcos | Fsincos | Fptan | Fpatan | F2xm1 | Fyl2x
        | Fyl2xp1 => Some("use float or double instead of long double, and build it without -mfpmath=387"),
        Rcpps | Rcpss | Rsqrtps | Rsqrtss | Vrcpps | Vrcpss | Vrsqrtps | Vrsqrtss => {
            Some("use exact division and sqrt, and build it without -ffast-math")
        }
        _ => None,
    }
}
