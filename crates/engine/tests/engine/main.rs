mod allocation;
mod cluster;
mod takeover;
