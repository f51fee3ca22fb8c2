# Connections took the descriptors of the storage

Found by an independent tester (a model). Case: `descriptors-stop-all-replicas`. The coordinator's leader had the same failure in [scale-ladder.md](../scale-ladder.md).

**How it showed.** With a limit of 300 open files and 200 further sessions, RocksDB could not create a file. All replicas of a shard stopped together, also for the established clients.

**Cause.** A listener accepted connections until the kernel refused one.

**Fix.** `ConnectionLimiter` on every node's listener counts the process's other descriptors once a second, and keeps a reserve beyond them. A connection beyond the budget may send one request.
If that comes from an application, it gets `UNAVAILABLE` with the limit and is closed. At most a quarter of the reserve waits for a first request, for at most 3 s.
The storage can also grow into the reserve later, so the newest connections of applications are closed once half of it is taken.

| Option | Result |
|---|---|
| Stop accepting | Rejected. A restarted peer, the coordinator and an operator wait in the same backlog, so a full node could lose its majority |
| Reserve what RocksDB may open | Rejected. That is 1,024 files for each shard, which exceeds common limits although an idle replica has 7 |
| Recognize peers by their address | Rejected. Applications can share a host or a NAT with them |
| 1,024 descriptors on every node | Rejected for the coordinator, which has few files: 19,700 sessions would no longer fit a limit of 20,000 |

**Cost.** One listing of `/proc/self/fd` a second, on a background thread, and one lock for each connection. With TLS, a refusal costs a handshake. A node admits fewer applications than its limit, by the reserve.
A session that the leader refuses is unreachable, and so blocks forward steps until it connects or leaves.

**Tests.** `ConnectionLimiterTest`.
