//! A state that another version of a controller has written.

/// The argument of [`Controller::convert_state`](crate::Controller::convert_state).
#[derive(Clone, Copy, Debug)]
pub struct StoredState<'a> {
    /// The loop's number.
    pub loop_id: u32,
    /// The [`Description::version`](crate::Description::version) that wrote it. Files of quorumloop 0.1.0 name none;
    /// unless the controller converts such a state, it is taken as that of the same controller if the size is equal.
    pub version: Option<u32>,
    /// The length of a period when the state was written.
    pub stored_period_ns: i64,
    /// The length of a period from now on.
    pub period_ns: i64,
    /// The bytes of that version's `State`, of any alignment.
    pub bytes: &'a [u8],
}
