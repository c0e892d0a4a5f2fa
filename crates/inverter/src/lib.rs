//! The reference battery inverter controller and plant of quorumloop.
