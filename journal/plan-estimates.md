# What `plan` predicts

## Problem

`plan` divided the records by its own rate. That run is cold and converts each record three times, and it gave no disk space.

## Decision

For the built-in stores it times the staging conversion of 1 MiB of the sampled records in eight rounds of 200 ms, and takes the fastest. It adds 25 ns a byte for the rest of the pipeline, about 6 us for a listing, and assumes `--threads` busy
processors, 4 by default. That constant comes from the [cost of a record](stored-pages.md) on the same example, so the comparison below is no independent test. The disk space is the sample's size in compressed pages.

| Listings of the marketplace example | Predicted (local, one run) | Measured |
|---|---|---|
| Bytes of a staged row | 95 | 104 |
| Rows/s | 456,000 | 680,000 with no traffic and 270,000 with it, on 12 cores. On 32 cores at full traffic: about 300,000 unthrottled, and **under 100,000** within an earlier budget |

At full size within the p99 limit, `marketplace` later converted 210,000 to 245,000 records/s, so the prediction was 1.9 to 2.2 times too high there.

So the rate is within a factor of two unless the foreground has no headroom, which a dry run cannot see. Other record types, PostgreSQL and Redis were not compared.
