# The worker's cost per record

## Problem

In a profile of the worker on lossy rows, `Format.convert` took 3.9 us a row: a third each in Jackson's decoding, in its
encoding and in the residual. JIT compilation and collection took as much again over 3 million rows.

## A direct codec for plain records

Blackbird had gained nothing ([residuals](residual-merge.md)), because the cost is not reflection. It is creating a parser,
a generator and their contexts for each 250 bytes, and scanning strings one character at a time. Another JSON library would
change the stored bytes, on which residual checksums depend, and would not read Jackson's annotations.

`DirectJson` handles only what Jackson itself writes for a record without annotations: fixed names in a fixed order. It
scans strings 8 bytes at a time. Escapes, other inputs, other types and all failures go to Jackson. `DirectJsonCodecTest`
compares the two on generated values and corrupted payloads.

`Format.convert` on the marketplace's listing: thread CPU time, the best of 16 rounds in each JVM, with both variants
running at the same time on a loaded machine.

| Record | Jackson (a6a52c4) | Direct (9a5f787) | Allocation: Jackson, direct, with a reused buffer |
|---|---|---|---|
| 250 bytes, lossless | 2.14, 1.96, 1.19, 1.19 us | 0.64, 0.61, 0.70, 0.66 us | 2,612, 2,072, 1,449 bytes |
| Lossy | 3.81, 2.81 us | 2.03, 1.60 us | 4,712, 3,292, 2,433 bytes |
| Down, with a merge | 2.61 us | 2.09 us | |
| 64 KiB of text | 148 us | 51 us | |
| The first 100,000 lossless records, process CPU time with JIT | 1.4 to 1.9 s | 0.6 to 0.8 s | |

`ConversionBenchmark`'s orders, which are lists of small objects, gained only 0 to 35%.

Wrong guess: reusing the buffer (e0bb737) was expected to save time too. It took 0.63 to 0.74 us, and was kept for its
lower allocation.

## What remains

With 9 million rows on 4 shared cores, the warm worker took 3.3 us a row at fc09263: 1.3 in `convert`, 0.5 to serialize the
request, 0.25 to parse the scan and 0.45 in the JIT compiler. The first access to an object that the I/O thread parsed is the
top frame, at 0.3 us. The single table node took 7 us, so the worker was not optimized further.

## The scenario variants

Three runs of each on 4096776, on 32 cores; the third had a busy host. They were not run on an older commit there. A
roofline is the measured time of `convert`, plus the [store's estimate](table-layout.md) of 6.5 us for 250 bytes, scaled by
size.

| `conversion-` | Records | Time, s | CPU a record, us | Roofline, us |
|---|---|---|---|---|
| `lossy` | 6 million | 6.2, 6.3, 5.9 | 26, 26, 25 | 8 |
| `protobuf` | 6 million | 4.3, 3.9, 4.7 | 17, 16, 18 | about 5 |
| `large-records` | 30,000 | 4.0, 4.7, 4.8 | 3,070, 3,170, 3,300 | 1,750 |
| `backlog` | 1.5 million | 2.3, 2.1, 2.6 | 33, 33, 37 | 7 |

These runs are short and start cold. In profiles on 4 cores, the JIT compiler took 35 to 45% of the CPU time of such runs. For
64 KiB rows, the next costs were compression, and reading the pages at the two ends of each batch of 8 rows on every
replica. A lossy change also costs a second pass after its contract, which removes the residuals.

## Fixed delays

No timer lies between a step, the first lease, the zero count and the next step. One did follow a pass that converted
nothing: its backoff of 60 ms lasted until the next periodic count, 2 s later (fixed in a4e7def). In
the simulator, which charges no CPU time, a whole rollback of one row is complete at the first status poll, after 23 ms.
`ClientUpgradeTest.rollsBackWithoutWaitingForATimer` keeps it so. On 4 shared cores, 14 JVMs with C1 only took 0.4 to 1.1 s.

All formats of `rollback-time` report nearly the same time, which looked like a shared delay. They all end at the one
admission of the old build.
