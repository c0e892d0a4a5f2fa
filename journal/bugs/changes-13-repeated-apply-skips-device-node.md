# Repeating `apply` disabled the check for device nodes that lack the file

- **Found by:** An independent test of cd37a280.
- **How it showed:** 3 members of a shard were replaced while its actuator node was down.
- **Cause:** A repeated `apply` began without outdated nodes, and so deleted the former member's table on which the check relies.
- **Fix:** It takes them from its survey.
- **Test:** `the_table_of_a_replaced_member_stays_until_an_unreachable_device_node_has_followed`.
- **Cost:** None.
