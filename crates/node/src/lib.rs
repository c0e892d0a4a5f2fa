//! Drives a quorumloop engine with threads, UDP, clocks and a disk.
