# A link without an address accepted datagrams from any host

An independent test of the network found it: while a sensor node's name had never resolved, the replicas used the frames of a test bench with copied keys.

**Cause.** The source was checked only by connecting the socket.

**Fix.** An unconnected link discards its input, and its socket is emptied when it is connected.

**Test.** `a_link_without_an_address_receives_nothing` in the crate `node`. **Cost.** One atomic load per read.
