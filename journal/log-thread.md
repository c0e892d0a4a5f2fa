# The log thread

`tracing_subscriber` reports a failed write with `eprintln!`, which panics on `/dev/full`, and a full pipe blocked the thread that handles
SIGTERM. Lines now pass through a queue of 1,024 to a thread of their own.

| Option | Why not |
|---|---|
| `O_NONBLOCK` on standard error | The flag is shared with other processes, and does nothing for a file on a hung disk |
| `tracing-appender` | Not tried. It counts the lines that its queue drops, but failed writes must count too, and the last error and panic messages need the same queue |

Panic messages use the queue too, or a worker would hang in its hook instead of aborting. `SIGXFSZ` is caught, since a log file at
`RLIMIT_FSIZE` would end the node.

`hyper` serves each connection of the metrics endpoint, on the TCP server that it shares with the management channel. A library's accept loop was not
adopted, because that server's limit per client address keeps a faulty host from locking out the others.
