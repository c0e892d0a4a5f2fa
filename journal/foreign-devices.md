# Devices outside the repository

## Python nodes as a test of the wire format

`examples/python/wire.py` was written from `docs/wire-format.md`, without reading `crates/wire`. It reproduced the page's
example and closed the loop against 4 replicas on its first run, with 64 loops so that the outputs span 2 datagrams and
need Merkle paths.

The documents did not say how a deployment numbers its nodes or stores its keys. Those facts came from the configuration
code and are now in `docs/devices.md`.

## Recordings must not select code

`check` and `export` parsed the recorded scenario as `run` does, so they loaded the library that it named and opened its
trace files. Checking someone else's recording ran their code.

| Option | Verdict |
|---|---|
| Compare the library's hash before loading it | The recording supplies the hash too |
| A flag that trusts the recording | The user would not see which file runs |
| Find the controller by fingerprint among the registered ones, and load only a library that the command line names (chosen) | `Setup::new` is safe, so a new reader of recordings is too. A recording also no longer needs its trace file |
