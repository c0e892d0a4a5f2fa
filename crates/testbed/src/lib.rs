//! Scenarios, fault injection, simulator and promise checker of quorumloop.
