# A higher generation replaced another workstation's change

- **Found by:** An independent test of cd37a280.
- **How it showed:** It made a revoked key valid and removed a loop, with exit status 0.
- **Cause:** Every lower generation was taken for an ancestor.
- **Fix:** Each plan lists its ancestors, and an unlisted earlier plan on the replicas is a rival. See [plan-lineage](../plan-lineage.md).
- **Test:** `a_higher_generation_does_not_replace_the_change_of_another_workstation`.
- **Cost:** About 30 bytes of the file per generation, for 128 generations.
