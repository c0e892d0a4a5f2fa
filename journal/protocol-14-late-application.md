# An actuator worker that stalls before the device call applies late

An independent test of the core saw it 13 times in 2.4 million applications. It is open.

**Cause.** The worker reads the clock for each application, finds the quorum, copies the setpoints and calls the device. Nothing in between blocks,
unless the latch or provisional setpoints need the controller's safe values. The kernel or the hypervisor can still take the processor there.

**Why it stays.** A further clock reading would have the same window after it. Only the equipment can close it, by checking the period that
`apply_setpoints` gets. After the stall, the node signals each further period that has ended as a miss.

**Test.** `device_input::known_issue_a_stall_after_the_last_clock_reading_delays_an_application` stalls after each clock reading in turn, and is expected to fail.
