//! The agreement, execution and actuator state machines of quorumloop.
