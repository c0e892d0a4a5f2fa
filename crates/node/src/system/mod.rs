//! The system calls that have no safe wrapper. All `unsafe` code of the node is here.

pub mod clock_status;
pub mod heap;
pub mod mapping;
pub mod memory_lock;
pub mod scheduler;
pub mod thread_stall;
pub mod udp;
