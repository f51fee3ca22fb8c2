# Checking every field of every read

## Problem

The checker must judge P2 field by field, including fields that only one version has, for runs of
50 million operations and 30 million rows, from client histories alone. A process can be killed at
any instruction. Recording must not disturb a p99 of 2 ms.

## Decisions

**Values are functions of (key, write ID), per field group.** The options were reasoned, not built:

| Option | History per operation | Why not |
|---|---|---|
| Record the payloads | about 300 bytes; 15 GB a run | The checker would need every codec |
| Record a digest per field | about 70 bytes | The 30 million loaded rows would need entries too |
| Regenerate and compare in the reader (chosen) | 36 bytes + 8 per group | |

The bulk load is one entry. Each version has its own generator, so the reference does not depend on
the converters. A field group is a separate register that only some releases write, which turns
"old code keeps the new field" into ordinary linearizability.

**No search over orders.** Write IDs are unique, so the zone test of Gibbons and Korach applies: a
history is illegal if two writes each took effect before the other was last current. That is one
sort per key and one binary search per read, which matters because the hottest Zipf 1.1 key has
about a tenth of all operations. `LinearizabilityTest` compares it with an exhaustive search on
20,000 random histories.

Wrong first attempt: the test is symmetric, so one stale read also made every correct read before
it a violation, and the examples pointed at correct reads. A unit test showed it. Now a read is not
blamed if real time already orders the two writes in its favor.

**Partitions are scans, not files.** Writing partition files would double the disk use. Each
partition instead scans the mapped histories three times and keeps only its writes on the heap.

**Memory-mapped histories.** A buffered stream loses its tail at SIGKILL, and a write whose
invocation is lost looks like a value that nobody wrote. A mapped page survives without a system
call. The next 1 MiB segment is touched on another thread, since a first write to a page can wait
for the file system's journal, which the stores keep busy.

**One key slice per host.** Shuffling histories between 1,000 hosts needs a channel and
synchronized clocks. With slices each host checks alone, on its monotonic clock, and sends
histograms and one summary per epoch. The cost: processes on different hosts never contend for a
key, and the fleet has 1,000 warm keys instead of one very hot key. The one-machine scenarios cover
that contention.

## Measurements

Single runs on 32 shared cores with a load average above 20.

| | |
|---|---|
| Recording one operation, including the Zipf sample | 188 ns |
| Checking 50 million operations, half of them writes, Zipf 1.1 over 5 million keys, 8 threads, 8 GiB heap | 41 s; about 210 CPU seconds |

## Mistakes in the harness

- Text came from 16 words and a 4 KiB window, which would have flattered any compression. It now
  comes from 4,096 words and 512 KiB.
- A miss of a derived cache entry reports the version of the source row. The checker compared it
  with the entry's format and reported 241 false P1 violations. Such a read now records no version.
- A process that was ever paused, and whose build was later retired, was excused from P8 from the
  pause on. It is now excused only if the fleet moved on during its fault.

## What it found

A miss is always safe in the cache's design, so a first draft accepted every miss. The stricter
rule, that a cache-only entry may miss only after concurrent writes or a cache fault, found a defect
in two of the first three runs: an acknowledged `set` could end on two of three replicas, and a
reader with one slow reply then returned a miss (see `cache-set-protocol.md`). After the first fix,
one such miss remained in 4.1 million operations, at a load average of 140.

`chained-changes` first had 2 million rows and about 37,000 operations a second. At a load average
of 240 the backfill budget followed a foreground p99 of hundreds of milliseconds down to 3,500
rows/s, and the run timed out. It and `rollback` now use 200,000 rows and about 5 cores; the larger
size has not been run on an idle machine.

At a load average of 290, with the second cache fix in place and no injected fault, `rollback`
failed and `small/chained-changes` had two misses. These causes are open:

- Seven cache-only reads missed. Each took over 1 s, the timeout of one replica request, which fits
  an entry on two replicas of which one timed out.
- Table groups lost their leader every few seconds (one reached term 58), so 13,840 operations of
  healthy processes failed or were pending when the run was aborted.
- One table write took 125 s to end, although a table read ends after 15 s.
