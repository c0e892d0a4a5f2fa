# A recording was confirmed after a failed `fdatasync`

An independent test of disk faults failed one `fdatasync` per node. `save-recording` confirmed, and `incident_unsaved` cleared,
although most bytes were never synchronized.

**Cause.** A second was marked as saved, and its memory freed, after `write`. The next attempt found nothing pending and cleared
the error.

**Fix.** The recorder writes the consecutive seconds that fit in one segment, synchronizes them, and only then marks them. After
any error it cuts the segment back to its synchronized size, or removes it, so that the repeated write leaves no duplicate
records.

**Test.** `records_whose_synchronization_failed_are_written_again_and_read_once`, whose failing `fdatasync` also drops the data.

**Cost.** None on the control path. A disk that also refuses the truncation can leave duplicate records.
