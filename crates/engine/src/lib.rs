//! Schedules the control loops of one quorumloop node, without I/O.
