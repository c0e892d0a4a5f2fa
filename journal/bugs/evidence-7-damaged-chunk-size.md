# One flipped bit made `check` pass a corrupt recording as a truncated one

An independent test of cd37a280 found it.

**Cause.** A chunk's checksum does not cover its size, and a size beyond the file's end counted as a cut.

**Fix.** If some prefix of the remaining bytes has the chunk's checksum, the size is damaged. That needs no new format, so it also holds for old recordings.

**Test.** `a_corrupt_recording_is_an_error_that_names_the_file`.

**Cost.** One digest per byte of a truncated file's last chunk.
