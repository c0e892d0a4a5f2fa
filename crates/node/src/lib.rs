//! Drives a node's engine with threads, UDP sockets, the system clocks and a disk. It holds no protocol rule.

mod checkpoint_writer;
mod disk_space;
mod durable_files;
mod duty_limit;
mod host;
mod join_certificates;
mod locked_file;
mod network;
mod network_path;
mod process_usage;
mod replacement;
mod ring;
mod runtime;
mod saved_periods;
mod saving;
mod saving_thread;
mod service_threads;
mod shared_thread;
mod simulated_devices;
mod startup;
mod stolen_time;
mod storage;
mod stored_programs;
mod stored_state;
#[allow(unsafe_code)]
mod system;
mod warm_up;

pub use checkpoint_writer::CheckpointWriter;
pub use disk_space::DiskSpace;
pub use durable_files::{
    create_directory_durably, create_write_timeout, sync_parent_directory, write_atomically, write_files_atomically,
    write_with_timeout,
};
pub use host::{CurrentHost, SystemHost, read_system_clock};
pub use join_certificates::{delete_join_certificates, read_join_certificates, write_join_certificates};
pub use locked_file::LockedFile;
pub use network::{Network, NetworkError};
pub use network_path::{
    SEGMENT_COUNT_MAX, SEGMENTATION_RETRY_SEND_COUNT, SOCKET_BUFFER_SIZE, bind_tcp_listener, bind_udp_socket,
};
pub use process_usage::ProcessUsage;
pub use ring::RecordRings;
pub use runtime::{Polling, Runtime, Scheduling, count_cores, draw_random_bytes};
pub use saved_periods::{AppliedPeriods, SavedPeriods, read_boot_id};
pub use saving::{PERIOD_SAVE_INTERVAL, SAVE_DURATION_MAX, STOP_TIMEOUT};
pub use saving_thread::{SavingThread, StopSignal};
pub use service_threads::{find_failed_thread, spawn_service_thread};
pub use simulated_devices::{SimulatedActuator, SimulatedSensors};
pub use startup::{NodeSettings, OpenNode, StartupError, open_successor, raise_descriptor_limit, reserve_descriptors};
pub use stolen_time::{StolenTimeMeter, read_thread_cpu_time};
pub use storage::{CheckpointFile, CheckpointStore, FileUpdates, InitialStart, SAVE_INTERVAL, StorageError};
pub use stored_programs::{ARTIFACT_DIRECTORY_NAME, FIRST_VERSION_WITH_PROGRAMS};
pub use stored_state::{
    StateLoss, StoredState, describe_conversion_failure, load_stored_state, read_stored_generation,
};
pub use system::clock_status::read_clock_error_bound;
pub use system::heap::{release_free_memory, release_thread_heap, reserve_whole_heaps};
pub use system::mapping::Mapping;
pub use system::memory_lock::lock_memory;
pub use system::scheduler::{check_cores, pin_thread, set_fifo_policy, set_idle_policy, yield_if_idle};
pub use system::thread_stall::StallTimer;
