//! The controller and plant interfaces of quorumloop.
