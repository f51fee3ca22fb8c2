# When the merge refuses

## The problem

A tester's ordinary schemas lost hidden fields with no fault and no trace: after a corrected `down`, and after one edit of a list whose round trip changes a key.
Each earlier loss had got its own heuristic. The aim here was a rule that verifies its result, and an error where it cannot.

## The decision

1. An unedited payload gets its whole residual. The digest covers the residual's fields too, so an erasure invalidates it.
2. An element that is stored whole but visible is merged exactly, or refused.
3. After a correction of `down`, discarding an unedited field is refused.

The old build cannot refuse its write: it lacks the converters. Quarantine alone is unsafe, because a `get` and then a `put` would discard the remainder.
So a refused merge acts like an `up` that throws. Unlike a loss, that is recoverable, by a `put` or a build with `withMerge`.

Measured on the prototype, in memory, with seed 77:

| Random histories | Count | Wrong in 0.4.0 | Refused | Wrong |
|---|---|---|---|---|
| Regrouped lines | 2,000 | 1,197 | 109 | 0 |
| A hidden element with the key that `up` gives | 4,981 | 2,224 | 0 | 0 |
| A move to a sibling list | 1,017 | 837 | 0 | 0 |
| Five other rekeyed shapes | 2,500 | 1,514 | 528 | 0 |
| Eight shapes that already worked | 5,002 | 0 | 0 | 0 |

The 528 come from edited split names in rekeyed elements, and from elements that `down` sums. At least 35 of the latter were right before, and are false refusals.
A put with an added field took 37 us for 26, and one of 1,000 elements 30 ms for 26 (single runs on a busy machine).

The new fields of a residual need no gate. `encoding_version` stays 1, 0.4.0 carries them along as unknown fields, and each holds only for the payload or path that it hashes.
Only a writer and a reader of 0.5.0 get the rules. Five histories were passed between the two libraries in three combinations: none failed to decode, and each had the result of 0.5.0 or of 0.4.0.
On real nodes, a refused merge gave the read `CONVERSION_FAILED` and was quarantined, and after a `put` the change contracted.

## What failed

| Attempt | Evidence |
|---|---|
| Refusing every discarded field that still has its round-trip value | It would fire in 38 of 176 handwritten tests, 1.1% of the merges of `MergeLawsTest`, and 6.8% of the generated Protobuf ones |
| Refusing filtered or rekeyed lists in `addVersion` | It would refuse 31 of the tests' 538 calls with a list key, and soft deletion, which was right in 2,019 histories. It cannot see equal keys or moves |
| A digest that ignores notation | It undid an edit from 25 to 25.00 |
| Rule 2 without its round-trip check | It undid reorderings |
| Erasure within a rekeyed collection | Reasoned: a key can name a hidden element, whose fields it would erase |
| Following a key to any list | 4 of 3,200 histories gave a new element another parent's fields |

## What stays wrong

| Case | Test |
|---|---|
| An element that moves to another parent, where both versions nest it, loses its hidden fields | `RekeyedHistoryTest` |
| A removed element of a rekeyed collection stays in the bytes, and regains its fields if it is added again | `RekeyedHistoryTest` |
| If `down` reorders elements with equal keys, an edit can exchange their hidden fields (1 of 800 histories) | `ListShapeHistoryTest` |
