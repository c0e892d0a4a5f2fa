# One flipped bit in `applied.toml` or `saved_generation` stopped a replica for good

- **Found by:** An independent test of cd37a280.
- **How it showed:** It exited with 2, which the units do not restart. This is also core-7.
- **Cause:** Neither file had a checksum, and the intact `checkpoints` of a later generation was refused before the catch-up could run.
- **Fix:** Both have a checksum, and a damaged one counts as missing. A replica whose state is of a later generation takes the file of 2
  peers before it starts. It waits 10 s for them, and then exits with 75. Files without a checksum still load.
- **Test:** The tests in `tests/deployment/damaged_files.rs`.
- **Cost:** A start reads `checkpoints` twice. 0.5.0 ignores the new `saved_generation`.
