# An edited address cut off a running node

- **Found by:** An independent test of cd37a280.
- **How it showed:** The plan promised no miss, and all loops held their safe setpoints.
- **Cause:** `apply` asked only at the new address, and took the node for stopped.
- **Fix:** It refuses the change while the node answers at its former address.
- **Test:** `apply_refuses_each_setting_with_which_a_node_would_not_start`.
- **Cost:** None.
