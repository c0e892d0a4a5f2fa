# A tripped site's actuator node returned without a trip

- **Found by:** An independent test of cd37a280.
- **How it showed:** One `apply` removed the site, the next added its nodes under another name, and a dispatch gave 900 kW.
- **Cause:** A plan kept the names of removed loops, but not those of removed actuator nodes.
- **Fix:** Its lineage keeps them, and new loops on such a node start tripped.
- **Test:** `the_actuator_node_of_a_removed_site_returns_tripped_under_another_site_name`.
- **Cost:** None.
