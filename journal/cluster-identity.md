# Cluster identity

**Problem.** A changed shard count hid 3,000 of 3,000 rows. A writer without the `cache` section left 500 of 500 cached reads
stale. A node on another cluster's directory served that cluster's rows.

| Option | Outcome |
|---|---|
| `cluster init` chooses the ID | Rejected: it runs independently on each host |
| A node learns the ID from its first peer | Rejected: an empty replacement could learn it from a node on a foreign disk |
| The first leader chooses it, and nodes learn it only from a leader | Chosen |
| A digest of the layout | Rejected: a refusal could not name the setting. Only lists over 100 characters are digested |
| Every mismatch is a final refusal | Rejected: one foreign replica would fail healthy clients. A node that no leader has confirmed answers `UNAVAILABLE` |
| The layout follows the leader's file | Rejected: one outdated file would change it. `cluster reconfigure` is explicit |

The options were reasoned, not measured. The check adds 10 bytes to each request header and one frame to each connection.
