# `apply --from` with the wrong file discarded valid states

- **Found by:** An independent test of cd37a280.
- **How it showed:** The remaining loops got other ids, and all replicas counted their certificates as invalid.
- **Cause:** Moved ids were checked only in generation 0, whose plan nobody has signed.
- **Fix:** `apply` compares that file with the plan of generation 0 that the replicas report. A replica that leaves generation 0 refuses
  descriptors which give one of its stored loops' ids to another name, and changes no file.
- **Test:** `a_wrong_former_file_discards_no_state`.
- **Cost:** None.
