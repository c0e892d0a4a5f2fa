mod actuator;
mod allocation;
mod cluster;
mod device_input;
mod standby;
mod takeover;
