//! Operator commands: their frame in the agreed input, the part of a loop's state that holds them, and the rules by which
//! a step changes that part. None of this calls the controller. `docs/dispatch.md` describes the behaviour.

mod frame;

pub use frame::{
    Action, Base, Command, CommandFrame, CommandValues, NO_SIGNER, SequenceRule, Setting, SignerId, Target,
    get_frame_size,
};
