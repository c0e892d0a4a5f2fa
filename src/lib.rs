//! Byzantine state machine replication with eager parallel execution, for hard real-time control.
