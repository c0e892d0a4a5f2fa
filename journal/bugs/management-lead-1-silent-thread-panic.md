# A panic outside the workers ended its thread without an alarm

- **Found by:** an independent review of cd37a280.
- **Symptom:** none was observed. By reading, a node without its observer would stop advancing `periods`.
- **Cause:** only the workers' threads handled a panic.
- **Fix:** `spawn_service_thread` notes a panic that ends its thread, and the main thread raises `thread_failed`. An abort was rejected: several of
  these threads read a faulty peer's data, which could then end all replicas at once.
- **Tests:** `only_a_panic_that_ends_its_thread_is_a_failure`.
- **Cost:** a new alarm.
