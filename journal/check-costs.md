# The cost of the value checks

## Problem

The checks of [stored values](stored-values.md) and [converters](converter-identity.md) made conversion 2 to 5 times slower
than in dc71e2e, and a write before the contract up to 17 times. In a profile of nested JSON and Protobuf records, digests for
the purity checks took 25% of the time, decoding what had just been encoded about 15%, the search for unknown Protobuf
fields 14%, and the simulated rollback of a write 12%.

## Changes

No check was dropped. The changes were timed only together. The second profile also had flat records, so the
shares are approximate.

| Change | Share of the profile, before and after |
|---|---|
| `ArgumentSnapshot` compares the immutable parts of a converter's argument by reference, in place of two digests | 25% to about 7% |
| A plain record is rebuilt through its constructors and compared, in place of being parsed. A generated Protobuf message is not parsed if its type is not recursive and its payload has no `?`, which replaces a lone surrogate. | About 15% to 7% |
| A write simulates its rollback from the value, and refreshes the older residuals in the same pass | Saves a decode, an encode and, with a residual, a merge |
| A converter that completes a lossless round trip runs once, since none of its output is stored | Saves 1 of 4 calls |
| The search for unknown fields follows precomputed message fields, and runs less often | Still 13% for Protobuf alone |

## Figures

`ConversionBenchmark`: thread CPU time in us a record, as the range over three runs of the fastest of 12 rounds. The three
builds ran at the same time on 32 shared cores with a load of about 30, which explains the wide ranges. "Put" is after the
contract; the next two replace a record while both versions are live. "Get" converts up. "Up" and "down" are the backfill's.

| Record | Build | Put | Put, switched | Put, expanded | Get | Up | Down |
|---|---|---|---|---|---|---|---|
| flat lossless | dc71e2e | 0.19-0.20 | 0.15-0.25 | 0.36-0.52 | 0.17-0.23 | 0.40-0.54 | 0.40-0.54 |
|  | before | 0.39-0.52 | 1.6-1.9 | 1.1-1.3 | 0.18-0.27 | 0.84-1.3 | 0.89-1.2 |
|  | after | 0.26-0.31 | 0.90-1.1 | 0.83-1.3 | 0.20-0.25 | 0.70-1.1 | 0.93-1.0 |
| nested lossless | dc71e2e | 0.36-0.58 | 0.36-0.57 | 1.3-1.5 | 0.40-0.44 | 1.2-1.3 | 1.2-1.7 |
|  | before | 0.83-1.5 | 6.1-10.1 | 9.0-13.7 | 1.8-2.8 | 5.3-7.9 | 5.2-8.0 |
|  | after | 0.58-0.92 | 2.2-2.6 | 3.4-5.8 | 0.82-1.3 | 2.6-4.0 | 3.6-3.9 |
| protobuf lossless | dc71e2e | 0.13-0.20 | 0.12-0.17 | 0.85-1.2 | 0.32-0.48 | 0.59-0.93 | 0.52-0.94 |
|  | before | 0.38-0.58 | 2.7-4.2 | 3.9-6.1 | 0.89-1.5 | 3.3-3.7 | 2.4-3.5 |
|  | after | 0.27-0.30 | 1.8-2.2 | 3.0-4.2 | 0.79-1.1 | 1.9-2.9 | 1.9-2.7 |
| flat lossy | dc71e2e | 0.16-0.25 | 1.4-1.8 | 1.5-1.9 | 0.17-0.27 | 0.99-1.4 | 0.86-1.3 |
|  | before | 0.33-0.60 | 5.0-5.6 | 2.4-3.6 | 0.19-0.33 | 1.4-2.2 | 1.6-2.7 |
|  | after | 0.23-0.35 | 2.3-3.1 | 2.2-3.3 | 0.21-0.32 | 1.8-2.2 | 1.7-2.3 |
| nested lossy | dc71e2e | 0.34-0.64 | 2.0-3.3 | 2.7-4.5 | 0.45-0.88 | 1.8-2.8 | 2.0-2.7 |
|  | before | 1.2-1.6 | 19.5-29 | 19.0-20 | 2.4-2.7 | 5.7-6.4 | 8.8-13.0 |
|  | after | 0.58-0.95 | 5.5-7.9 | 6.2-10.1 | 0.98-1.2 | 3.3-4.8 | 4.2-4.8 |
| protobuf lossy | dc71e2e | 0.12-0.17 | 3.4-3.8 | 3.1-4.6 | 0.42-0.49 | 1.8-2.2 | 1.9-2.2 |
|  | before | 0.43-0.55 | 10.1-15.2 | 7.5-10.4 | 1.0-1.4 | 4.7-5.2 | 4.9-6.6 |
|  | after | 0.17-0.27 | 7.5-7.8 | 8.3-8.6 | 1.1-1.1 | 3.4-4.6 | 4.0-5.7 |
| nested 64 KiB | dc71e2e | 128-155 | 125-235 | 269-447 | 124-196 | 318-450 | 300-447 |
|  | before | 304-510 | 1582-2194 | 2169-2815 | 423-549 | 1301-1452 | 1409-2221 |
|  | after | 207-285 | 433-477 | 674-1100 | 172-272 | 520-839 | 555-606 |

## What remains

A conversion still costs 1.5 to 3 times as much as in dc71e2e, and the flat records gained little. The checks need a second
encode and a third converter call beside one decode, one encode and two calls, so the floor is about 1.5 times. A write after
the switch must do a whole conversion that dc71e2e omitted.

Not built: proving during a direct decode that the constructors kept their arguments, which would save the second encode of
plain records, or about 0.15 us. A constructor can modify a nested list in place, so that needs a second copy of each list,
and the [cluster](direct-json.md) spends 26 us on such a record.
