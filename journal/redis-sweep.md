# Converting the entries of a Redis cache

## Problem

The target is 20,000 entries a second for each group, within the p99 limit. Each of three servers was scanned and converted by itself, so the worker converted every entry three times.
A script blocks its server, and the backfill's controller lowers the budget as soon as that shows in p99.

## Measurements

**All are local,** one run each of `redis-sweep` with 200,000 entries and a baseline of 10 s, on 10 cores of a busy machine. The baseline p99 of reads ranged from 2.8 to 7.3 ms, so only the number of conversions is reliable.
The times include the counts before and after the pass.

| Change, added to those above | Conversions | Seconds | Read p99 in ms: baseline, then backfill | Write p99 |
|---|---|---|---|---|
| None | 577,641 | 70 | 5.9, 7.7 | 8.7, 12.9 |
| Each conversion also goes to the peers. The script selects the old keys, and reads three fields in place of nine | 195,551 | 35 | 4.9, 10.7 | 7.4, 17.9 |
| Pages of 64 keys in place of 128, and calls of 32 conversions in sequence in place of 60 pipelined | 195,772 | 21 | 7.3, 6.9 | 10.0, 11.4 |
| The same, on one primary with a replica | 194,999 | 26 | 2.8, 7.1 | 4.2, 13.3 |

**The target is missed:** 8,000 to 10,000 entries a second, and only one run kept the limit. The pass peaked at about 22,000.

## Next

- Nothing converts during the first count, a full `SCAN` with one round trip for each page, which took 4 s or more. It could stop once it has found every old version, and estimate from its cursor.
- Counts run outside the budget, with no pause between pages. Their share of the harm was not measured.
- A page is listed, read and converted in three calls. One call could list and read it.
