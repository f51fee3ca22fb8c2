# A shard whose disks are all full

## Problem

Replicas of equal size fill together. A node that cannot write its log gives up its leaderships, and an election needs a write too. So reads failed
after 15 s with `NOT_LEADER`, and no delete could be logged.

## Options

| Option | Result |
|---|---|
| Serve reads from a leader that cannot write | Not built. It cannot survive an election, and allows no delete |
| A reserve: refuse new data while 1 GiB is left | Necessary, but another program can take the reserve |
| A fixed ballast file of 1 GiB | Not built. Java has no `fallocate`, so each new node, also in every test, would write it |
| The reserve, and a ballast that grows with the log from 4 to 256 MiB | Chosen. The log bounds the memtables, which are what a node must still write |

**A majority decides,** from a flag in the pings. If the leader's own disk decided, one full disk would stop a shard that used to outlive it.

**`DISK_FULL` is a new, retryable code.** `LIMIT_EXCEEDED` would make row jobs and handlers blame the record, and `OVERLOADED` would not tell a program that waiting briefly is useless.

A full node stays ready, because it still serves reads.

## Not built

Deletes do not free space promptly. A manual compaction needs room for its output, up to 1.6 GB a step, and so would itself use up the reserve.
Pages of a bulk load or conversion are freed only with their whole file.
