mod actuator;
mod allocation;
mod cluster;
mod device_input;
mod device_links;
mod replica_links;
mod standby;
mod takeover;
