//! The families of scenarios. None includes a combination of faults that `docs/promises.md` lists as unsafe.

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Family {
    /// One faulty replica at a time, with any faults and any sources. No deadline may be missed.
    SingleFault,
    /// A different faulty replica per loop. No deadline may be missed.
    FaultPerLoop,
    /// Any number of stops, failed steps, overloads and network faults, without a liar.
    Outage,
    /// A liar, and either other replicas' pauses and network faults or one restart.
    Liar,
    /// Stops and clock steps of the sensor and actuator nodes, beside one faulty replica.
    Devices,
    /// A clock step on one replica, while another is stopped.
    Clock,
    /// As `single-fault`, with frames that take up a sensor delay. No deadline may be missed.
    SensorDelay,
    /// As `single-fault`, on one shard of over 64 loops.
    LargeShard,
    /// Clock steps of any set of nodes, some for good, with stops, network faults or a liar during and after them.
    Timeline,
    /// Lies, floods and stops that move from replica to replica within a few periods, and support earlier lies. No
    /// deadline may be missed.
    MovingFault,
    /// Floods of one replica, and feedback that is late, lost or reordered. No deadline may be missed.
    ExcessInput,
    /// A replica that lies or is down for good, and restarts of another, with consistent sources.
    LastingFault,
    /// Steps that fail in every way on all replicas or on some, beside one faulty replica.
    FailingSteps,
    /// Stops, floods, wrong clocks and bad links of one device among several, beside one faulty replica. The loops of the
    /// other devices may miss no deadline.
    FaultyDevice,
    /// Restarts of any devices with wrong clocks, slow links and floods, on a shifted timeline and beside one faulty
    /// replica. The loops of the other devices may miss no deadline.
    DeviceClocks,
    /// Restarts of any nodes with clocks that have stepped apart, while votes are late or repeated.
    ShiftedRestarts,
    /// As `timeline`, `outage` or `devices`, with several devices in a shard, which also stop one by one.
    SeveralDevices,
    /// One replica spends the budgets of its links and lies, and then another stops. No deadline may be missed.
    BudgetFlood,
    /// One liar per loop, which treats each peer and each loop differently, and then a stop. No deadline may be missed.
    SelectiveLiar,
    /// As `single-fault` or `selective-liar`, on one shard of any size above a signed batch, at the shortest period
    /// that the manual gives for that size.
    LargestShard,
    /// Workers of all nodes that stall at any point, beside one faulty replica or failing steps.
    Stalls,
    /// As `single-fault`, while loops and devices are added, renamed and removed, on some nodes late. The loops that stay may
    /// miss no deadline.
    Changes,
    /// The same changes during outages, clock steps and stalls, beside a liar and while sensor and actuator nodes stop or lose their disks.
    ChangesInOutage,
    /// Any faults of one of two sensor nodes and of one of two actuator nodes, and later of the others, beside one faulty
    /// replica. No deadline may be missed.
    DevicePairs,
    /// One replica index gets new members, which have any faults, and then another replica stops. No deadline may be missed.
    Replacements,
    /// As `single-fault`, while loops get other parameters and controllers and return to former ones, from a client that reaches only
    /// some replicas. No deadline may be missed, and no trip may end.
    Switches,
    /// Changes of every kind during outages and beside a liar, while any nodes stop or lose their disks.
    AllChanges,
}

impl Family {
    pub fn is_within_fault_limit(self) -> bool {
        use Family::*;
        matches!(
            self,
            SingleFault
                | FaultPerLoop
                | SensorDelay
                | LargeShard
                | MovingFault
                | ExcessInput
                | BudgetFlood
                | SelectiveLiar
                | LargestShard
                | DevicePairs
                | Replacements
                | Switches
        )
    }
}
