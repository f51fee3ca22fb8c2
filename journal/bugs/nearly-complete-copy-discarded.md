# A nearly complete staged copy was discarded

A replica refused attachments once its disk had less than 8 GiB free, and the shard then discarded its copy. In [one run](../time-breakdown.md), 92% was staged and the rest needed 0.4 GB.
Converting every row again in place cost 225 of 544 s.

Each batch now carries an estimate of the bytes that its copy still lacks. A replica multiplies that by its number of groups, and accepts the batch if 2 GiB would remain.

| Rejected | Reason |
|---|---|
| Keep the staged ranges, and convert only the others in place | The swap replaces whole groups, so it would need a second kind of swap |
| Decide before the first batch | Other shards and programs fill the same disk meanwhile |
| A lower reserve for every batch | A copy that cannot fit would take the node to 2 GiB before it is discarded |

`AttachmentTest.completesACopyWhoseRemainderFitsALowDisk` has the case. The full-size run was not repeated on a small disk.
