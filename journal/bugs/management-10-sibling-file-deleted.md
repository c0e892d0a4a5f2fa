# An edit of the configuration deleted `quorumloop.new`

- **Found by:** an independent test of cd37a280.
- **Symptom:** `key add` removed the operator's file `quorumloop.new`.
- **Cause:** the temporary file was the configuration's path with the extension `new`.
- **Fix:** `LockedFile` creates a hidden temporary file with a random name, exclusively. The fixed name remains only in a node's own directory,
  where it keeps crashes from accumulating files.
- **Test:** `an_edit_keeps_the_sibling_files_and_refuses_an_outdated_text`.
- **Cost:** a command that is killed during the write leaves a hidden file.
