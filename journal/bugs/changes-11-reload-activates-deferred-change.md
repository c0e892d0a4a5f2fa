# SIGHUP activated a deferred change

- **Found by:** An independent test of cd37a280.
- **How it showed:** A loop at 900 kW was removed, although no file of a host had changed.
- **Cause:** A reload took the node's own `applied.toml` for a later file.
- **Fix:** A reload activates only a host's file that is later than the stored one, and takes no setting from a stored file.
- **Test:** `a_reload_does_not_activate_a_deferred_change`.
- **Cost:** None.
