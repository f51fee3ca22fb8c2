# A Redis cache beyond one server's memory

## Groups

The client already divided keys among groups of built-in replicas, so the adapter only takes a list of groups. A flat list in multiples of three was rejected:
it cannot describe groups of one, and hides which servers must be in different zones. Moving keys between groups was not built, because a cache may start empty.

Two things did not scale with a server's size.

- A count sent every key to the coordinator. The script now returns totals for each page.
- A contract left out a server whose count took 13 s longer than the others', and that server lost its unconverted entries. It now waits while the server answers a link check.

The largest run had nine servers and 250,000 keys. Nothing was measured near 2 TB.

## Primaries with replicas, and Redis Cluster

Both were refused at first; [redis-failover.md](redis-failover.md) has the later design for primaries. With a primary A and its replica B:

1. A holds a row's entry. Reader R has a connection to A.
2. A partition separates A and R from everything else, and B is promoted. A failover counts as a restart, so B gets a fence and drops its entries.
3. A writer updates the row, invalidates the entry on B, and is acknowledged.
4. R reads the replaced row from A, which breaks P5.

In a group of three it is the same, if the writer's majority is B and one peer, and R's is A and the other.

| Option | Why not |
|---|---|
| Treat a failover as a restart | Step 2. A restart ends the old process, and a failover does not |
| `min-replicas-to-write`, or `cluster-node-timeout` | A stops only after a timeout, so P5 would depend on clocks |
| `WAIT` after each invalidation | It protects B from a lost invalidation, not R from A |
| Both peers record that B supersedes A before B serves, and readers discard A's replies | It appears safe for one failover, but keeps six copies for the availability of three. After two failovers the old primaries form a majority |

The check for replication runs when a process connects, so it missed a replica that was attached later and then promoted. A promoted server is now refused for as long as
`INFO` shows its earlier replication ID. The check for a server that is listed twice ran only at startup, and now runs on each connection.
