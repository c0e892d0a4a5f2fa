# A node did not start if one of its two names did not resolve

An independent test of cd37a280 found it. It had no stored address for that name.

**Cause.** It needed an address to bind on each network.

**Fix.** It binds a reserved address there, connects no peer on that network, and logs that it needs a restart once the name resolves. It still fails if neither name does.

**Test.** `a_node_starts_on_one_network_if_its_name_on_the_other_does_not_resolve`.

**Cost.** The node stays on one network, with the alarm, until it is restarted.
