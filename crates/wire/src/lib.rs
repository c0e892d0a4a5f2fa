//! Message formats, keys, link authentication and signed batches of quorumloop.
