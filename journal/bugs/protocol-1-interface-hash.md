# Device nodes and replicas with different configurations accepted each other

Independent tests of the plant and of storage found it. While nodes restarted one after another, equipment in standby delivered another
loop's 1,500 kW, and after two setpoints were swapped, kW were written as kvar.

**Cause.** Only datagrams between replicas had a fingerprint. Frames, votes and feedback named a loop by its number, and a value by its position.

**Fix.** Every datagram on a device node's links has an interface hash in 4 header bytes that were zero. It covers the site's id, its first
loop number, the period, and the names, units and order of channels and setpoints. A mismatch is dropped as `interface_differs`. Clock requests
are covered too, so an actuator node that does not check the hash is never confirmed. The controller's fingerprint was not used, because a
node in another language cannot compute it.

**Tests.** `device_links` in the engine, the documented test vector, and `examples/python/test_devices.py`.

**Cost.** One comparison per datagram. A device node in another language that was written for 0.3.0 is refused until it sends the hash.
