# A dead peer's address, reused by a live node, made that node unheard

An independent test of the network found it: the dead host lost its DNS record, another replica got its address, and the loop stopped.

**Cause.** The dead peer kept its last address. Two sockets were connected to it, and the kernel delivered to the wrong one.

**Fix.** A peer whose name does not resolve loses its address and its connections once another node's name resolves to that address.

**Test.** `hosts::a_dead_peer_loses_its_saved_address_to_a_live_one`. **Cost.** None. Two names that both resolve to one address remain an error in DNS.
