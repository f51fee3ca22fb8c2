# Residuals and their merge

## Problem

Every conversion needs a round-trip check, and a dropped field makes every row lossy. So the diff is on the backfill's
hot path, whose budget for a 200-byte row is 2-3 us.

## Diff on objects, not on trees

Options: serialize both values to JSON trees and compare those, or compare the decoded objects. The first adds two
serializations to each lossy row and needs a second implementation for Protobuf; it was rejected on that estimate and
not built. The chosen design describes each type once as a `Shape`. It tries `equals` first, descends only into
differing fields, and serializes only those. Records are patched through their constructor.

`ConversionBenchmark`, thread CPU time per record, range of three rounds in one JVM, on a shared 32-core machine:

| Record | Lossless up | Lossy up | Lossless down | Down with a merge |
|---|---|---|---|---|
| JSON, 206-218 bytes (260-298 after) | 2.1-2.3 us | 3.1-3.4 us | 3.8-3.9 us | 5.2-5.3 us |
| Protobuf, 86-100 bytes | 1.0-1.2 us | 3.5-3.6 us | 0.9-1.4 us | 3.6 us |
| JSON, 64 KiB (84 after) | 853-860 us | 475-502 us | 868-919 us | 1,140-1,240 us |
| Protobuf, 29 KiB | 200-210 us | 200-234 us | 234-423 us | 308-393 us |

The 64 KiB lossy case does more work than the lossless one yet measured faster, so noise on this machine is near 2x.

Jackson's Blackbird module was tried in three side-by-side pairs under heavier load. Lossless up: 3.1, 3.7 and 3.2 us with
it, 3.4, 3.2 and 4.5 without. Lossy up: 5.4, 4.9 and 5.6 against 4.9, 5.6 and 5.6. The gain is within the noise, so it
was not added.

The first version trusted every `equals`. An entity that compares only its ID would then lose fields silently. Now only
generated record methods, enums, JDK types and Protobuf messages are trusted. Other types are compared field by field and
by their encoding, which is slower and has not been measured.

## The merge rule

"Restore each field that leaves the other version's form unchanged" is not enough by itself:

- The parts of a split name leave the form unchanged only together. Fields that fail alone are therefore grouped by the
  source fields that they change, and each group is tried as a whole.
- A corrected `down` turns 1999 cents into 20 dollars where 19 are stored, so the rule would drop the cents. The second
  rule restores a group whose round-trip values are unchanged.
- That second rule alone restores `quantity=3` under an edited `total`, and triples the edit. So it also requires that
  the changed source fields reach the new version only through the group.

Wrong guess: the second rule was first applied to any subset that bisection produced. It then accepted `last=Smith`
without `first=Mary Ann`, and "Mary Ann Smith" became "Mary Smith". The random histories found it in their first run,
for both codecs. It now applies only to whole groups.

A residual stores a checksum of the round-trip value, not the value. When `up` copies billing to shipping, that value is
the billing address, which would otherwise outlive its erasure.

Testing each conflicting field on the whole record is quadratic: for a long list that old code has rewritten, it could
pass the hang timeout. `ElementFilter` first tests elements on reduced copies; a test bounds the work at 50 element
conversions per element for 1,000 elements.

## Old code cannot write blindly

The fleet state does not show that a newer build is writing residuals before expand, or left them after a rollback. So a
`put` may skip its read only under a condition on the stored record's residuals, which the store checks.
