# Conversion speed on PostgreSQL

## Problem

The targets are 8 times pgroll's method and 1.5 times tuned SQL, on the user's own table, which gets no
new index. **Both are missed.**

## Design

Ranges are heap pages, read by TID range scans. A batch is one `UPDATE` by tuple ID from binary arrays,
with asynchronous commit. The count that proves zero flushes the log. These were not measured one by one.

## Measurements

`ConversionBenchmark DIRECTORY ROW_COUNT`, from the adapter's test class path: PostgreSQL 15, 250-byte
jsonb rows, 8 connections and the same Java converter for the adapter and for tuned SQL. It calls the
store directly, with no coordinator or foreground traffic. The adapter's time includes baseline, enforce
and the zero count. Every row is checked. Rows/s, in alternating runs on a shared machine of 32 cores:

| Rows, storage | Load average | Adapter | Tuned SQL | pgroll's method |
|---|---|---|---|---|
| 500,000, disk | 226-246 | 88,870; 165,061; 165,074 | 192,521; 196,913; 188,439 | 51,458; 48,495; 47,982 |
| 2,000,000, disk | 58-161 | 108,905; 190,625 | 108,877; 77,424 | 37,424; 20,299 |
| 1,000,000, tmpfs | 129-189 | 64,792; 85,208; 56,844 | 98,361; 93,709 | 29,920; 30,892 |

A time limit ended the last two series early. The medians of the complete one give 3.4 times pgroll's
method and 0.86 times tuned SQL. The second run of 2,000,000 rows is no evidence of a gain: the load
average rose from 58 to 161 between the adapter and the baselines.

| CPU per row in the tmpfs series | Adapter | Tuned SQL | pgroll's method |
|---|---|---|---|
| Server, us | 16.3-17.8 | 13.8-15.0 | 15.5-16.5 |
| Client, us | 5.0-6.6 (13.7 in the JVM's first run) | 3.1-3.3 | 0.2-0.5 |

## Wrong guess

I expected index lookups and the commit's flush to dominate tuned SQL. Removing them saved no server CPU.
A profile over all three methods is flat, with jsonb parsing and printing, B-tree maintenance and logging
spread through it; every method pays for a new heap tuple and index entry per row. The adapter adds a
limit in bytes, encoding checks, a key comparison and the final count.

Not yet tried: a `bytea` payload, a fill factor that allows heap-only updates, and more connections.

## The full scenario

Its first three runs failed; [redis-fence.md](redis-fence.md) has the causes. The fourth passed.
