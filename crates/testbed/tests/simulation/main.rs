//! The promises under each fault, on the full stack in virtual time. Each test also shows that its fault took effect.

mod clocks;
mod delivery;
mod devices;
mod excess_input;
mod execution;
mod failing_steps;
mod fairness;
mod fixture;
mod isolation;
mod large_shards;
mod late_faults;
mod lies;
mod moving_faults;
mod outages;
mod overload;
mod plan;
mod random_faults;
mod rejoin;
mod rejoin_limits;
mod retransmission;
mod scenario_file;
mod selective_lies;
mod several_devices;
mod storage;
mod threads;
mod timing;
