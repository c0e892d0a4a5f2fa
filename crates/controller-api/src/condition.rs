//! Conditions that a controller reports to the operator, such as a protective trip.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Description, DescriptionError};

/// The most conditions that a controller can declare.
pub const CONDITION_COUNT_MAX: usize = u64::BITS as usize;

/// Something that an operator must know about a loop. It holds while one byte of the controller's state has `value`.
///
/// A step therefore reports it by writing its own state, and a replica reads it from each checkpoint without calling the
/// controller. Checkpoints are 16 periods apart, so keep a short event in the state for as long as it should be shown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    /// What has happened, such as `tripped`. Several conditions can share a name.
    pub name: String,
    /// Why it has happened, such as `battery alarm`. `{NAME}` stands for the value of that parameter, or for its name where
    /// the loops differ in it.
    pub cause: String,
    /// Selects the severity of the alert: `critical`, or else `warning`.
    pub is_critical: bool,
    /// The offset of the byte in [`Controller::State`](crate::Controller::State), from [`std::mem::offset_of`].
    pub state_offset: usize,
    /// The value that the byte has while the condition holds.
    pub value: u8,
}

impl fmt::Display for Condition {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}: {}", self.name, self.cause)
    }
}

/// The validated conditions of one controller.
#[derive(Clone, Debug)]
pub struct Conditions {
    declared: Vec<Condition>,
    /// Where the controller's own state starts in a loop's state.
    controller_offset: usize,
}

impl Conditions {
    /// `controller_state_size` is the size of the controller's own state, and `controller_offset` its offset.
    #[doc(hidden)]
    pub fn new(
        declared: Vec<Condition>,
        description: &Description,
        controller_offset: usize,
        controller_state_size: usize,
    ) -> Result<Self, DescriptionError> {
        validate_conditions(&declared, controller_state_size)
            .map_err(|reason| DescriptionError { controller_name: description.name.clone(), reason })?;
        Ok(Self { declared, controller_offset })
    }

    /// Returns the same conditions with the texts of `declared`.
    #[doc(hidden)]
    pub fn with_texts(&self, declared: Vec<Condition>) -> Self {
        let replace_cause =
            |(condition, Condition { cause, .. }): (&Condition, _)| Condition { cause, ..condition.clone() };
        Self { declared: self.declared.iter().zip(declared).map(replace_cause).collect(), ..*self }
    }

    /// Returns a mask with bit `i` set if condition `i` holds in a loop's `state`.
    #[inline]
    pub fn read_mask(&self, state: &[u8]) -> u64 {
        let holds = |condition: &Condition| state[self.controller_offset + condition.state_offset] == condition.value;
        self.declared.iter().rev().fold(0, |mask, condition| mask << 1 | u64::from(holds(condition)))
    }

    /// Returns the conditions whose bits are set in `mask`, in the declared order.
    pub fn list_conditions(&self, mask: u64) -> impl Iterator<Item = &Condition> {
        (0..).zip(&self.declared).filter(move |(index, _)| mask >> index & 1 == 1).map(|(_, condition)| condition)
    }
}

fn validate_conditions(conditions: &[Condition], state_size: usize) -> Result<(), String> {
    if conditions.len() > CONDITION_COUNT_MAX {
        return Err(format!("condition count is {}, expected at most {CONDITION_COUNT_MAX}", conditions.len()));
    }
    conditions.iter().enumerate().try_for_each(|(index, Condition { name, cause, state_offset, .. })| {
        if [name, cause].iter().any(|text| text.is_empty() || text.contains(char::is_control)) {
            Err(format!("condition {index} has name {name:?} and cause {cause:?}, expected one line of text in each"))
        } else if *state_offset >= state_size {
            Err(format!("state_offset of condition {index} is {state_offset}, but the state has {state_size} bytes"))
        } else {
            Ok(())
        }
    })
}
