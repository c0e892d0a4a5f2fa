# A faulty replica installed a `restore` that had exited with 2

- **Found by:** An independent test of cd37a280.
- **How it showed:** It passed the upload on to the other nodes, which ran it at their next start.
- **Cause:** The signed order named no recipient.
- **Fix:** Each chunk of an upload names its node.
- **Test:** `a_replica_cannot_pass_an_upload_on_to_another_node`.
- **Cost:** None.
