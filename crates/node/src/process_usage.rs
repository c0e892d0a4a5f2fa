//! The CPU time and the resident memory of a process.

pub struct ProcessUsage {
    pub cpu_s: f64,
    pub memory_mib: f64,
}

impl ProcessUsage {
    pub fn read_from_kernel(pid: u32) -> std::io::Result<Self> {
        let statistics = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
        let fields: Vec<&str> = statistics.rsplit(')').next().unwrap_or_default().split_whitespace().collect();
        // proc_pid_stat(5) numbers the fields from 1, and the first after the name is 3.
        let get_field =
            |number: usize| fields.get(number - 3).and_then(|field| field.parse::<f64>().ok()).unwrap_or(0.0);
        Ok(Self {
            cpu_s: (get_field(14) + get_field(15)) / rustix::param::clock_ticks_per_second() as f64,
            memory_mib: get_field(24) * rustix::param::page_size() as f64 / f64::from(1 << 20),
        })
    }
}
