# `network_failed` blamed the healthy network

- **Found by:** an independent test of cd37a280.
- **Symptom:** after a sender's restart during a switch loop on network 0, all replicas named only network 1.
- **Cause:** repeats of the former and the present process overwrote each other's slots, so old datagrams counted as first copies that the other network had lost.
- **Fix:** a datagram that the other network has overtaken by 256 is a late copy, whatever its slot holds.
- **Test:** `repeats_of_two_processes_that_displace_each_other_are_no_first_copies`.
- **Cost:** one comparison per first copy. The former process's repeats are still served, and earn credit.
