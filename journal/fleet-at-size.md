# A fleet of 500 sites behind slow links

## The question for separate machines

Do the figures of one machine hold for 500 sites behind 20 to 600 ms of round trip and 2% loss, while 100 sites are cut off and return at once?
The figures are: `status` within 4 s, a dispatch in force in one period on all sites that can be reached, and no report that contradicts an actuator node.

One machine cannot answer that here. Its kernel has no `netem`, and a proxy would hide what matters: TCP's handshake and its retransmissions.
The smallest set is a workstation and five hosts with 100 sites each, one for each round trip.
