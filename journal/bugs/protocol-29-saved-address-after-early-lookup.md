# A slow start ignored the node's saved address

Found by the test of protocol-10 on a host with injected stalls, in 3 of 16 runs: the replica took an IPv6 or loopback answer
for its own name, and exited with 75 although its saved address was usable.

**Cause.** A trial run of over 50 ms makes the node ask its peers for the fingerprint, which looks up all names before
the file `addresses` is read. The saved address then only filled an empty entry, so it never became the preferred one.

**Fix.** `add_known_address` gives the same entry in either order.

**Test.** `a_saved_address_is_preferred_to_an_earlier_loopback_answer`.

**Cost.** None.
