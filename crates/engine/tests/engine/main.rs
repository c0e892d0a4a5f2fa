mod actuator;
mod allocation;
mod cluster;
mod takeover;
