# Removing markers behind delayed messages

A partition's watermark was a bound with at most 4,096 exceptions. With 1% of messages delayed, it stopped after about
410,000 messages, and 3.8 million markers remained after 4.2 million. Each round also sent every exception list to every
table shard in one request, which the shard parsed, merged and rewrote on its loop.

| Option | Why not |
|---|---|
| A higher limit | The cost of each round grows with it |
| Pages of exceptions | Pages must arrive in order, and 30 million delayed messages in a row are 30 million exceptions |
| Bitmaps on each table shard | Compact when dense, but a page is still only meaningful below a bound |
| Settled ranges: chosen | |

None of the first three was built. A settled range is true forever, so ranges can be sent in any order, in any batch
size and only when new. A run of delayed messages is one gap. The built-in table records a range in the same command that
removes its markers, which replaces the second watermark that kept scans off tombstones. A request carries up to 256
ranges and makes about 512 writes.

The costs are one stored key for each gap on each table shard, one seek in the commit of a message below the newest
range, and 16 bytes for each gap in the coordinator leader, which still reads all ranges from the queue in each round.
All ranges are sent again about once a minute, for a shard that was recovered from older state.

`MarkerCleanupTest` has 30,000 delayed messages. The original 4.2 million run was not repeated, so the effect on read
latency is reasoned, not measured.
