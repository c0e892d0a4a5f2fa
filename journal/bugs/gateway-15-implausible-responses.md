# Implausible responses were not discarded whole

Found by an independent test of the connectors. Corrupt responses tripped the site after failed reads or with three
sensor nodes, and one made the writer drop 2,000 kW.

**Cause.** The 1 s timer ran during failed reads, each sensor node checked only its own channels, and the writer checked
none.

**Fix.** Both use `ResponseFilter`, which checks all the table's channels of a model and `802.State`, and counts only
the time between implausible responses.

**Tests.** `an_implausible_channel_of_another_node_discards_a_response_also_after_failed_reads`,
`the_writer_discards_an_implausible_response`.

**Cost.** An implausible sum over two models no longer discards either response; the controller rejects the sum itself.
