# Cache writes that take effect twice

## Problem

A full `postgres-redis` run on an overloaded machine had 31 P2 violations. In each that was printed, a set took up to 2 s. A reader
saw its value, a later set was acknowledged, and then a reader saw the first value again. The simulator had not found it, because
its check orders two writes only by their acknowledgements.

The set had reached one replica and timed out on the others. The retry was a new write with a new, higher order.

## Changes

| Change | Violations in one run |
|---|---|
| None | 31 |
| A retry sends the same order again. A refused set ends if each replica of a majority holds a later set of its version, or a delete | 7 |

Two of the seven were misses. One server had missed a set, and another key had raised its slot's bound above the entry. The third
server took over 20 ms, after which the reader gave up. A reader now waits for it, unless the bound comes from a restart.

## Still open

The other five came from one set of a newer build, which an older build's set overlapped. A refused set must be sent again, because
the other build's merge may lack its fields, and that also restores the shared fields. A set that is still in flight when a refused
one reserves again can be overtaken in the same way. No acknowledged write is lost to an earlier acknowledged one, but the order is not the one that readers saw.

An exact rule needs a logical order for each writer version in the entry, apart from the reserved order, and a merge of
one build's fields beneath another's. An older build cannot compute that merge, because it does not know which fields the newer one has.
