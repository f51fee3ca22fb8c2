# The merge discarded hidden fields, or undid an edit

Found by an independent tester (a model), area "client": `long-hidden-list`, `short-history-list`,
`shared-total-discards-other-lines`, `old-edit-undone-by-merged-enum`.

| Symptom | Cause | Fix |
|---|---|---|
| An edit of the price lost 9 of 10 photos | Above 8 elements, each was judged on a record without the others | All fields whose round-trip checksum is unchanged are tried together first. The filter starts at 64 elements, never judges whole elements, and its rejects are retried on the whole record |
| It reordered and shortened a history | The bisection by index separated elements from their order | It splits along the paths, and tries hidden elements appended, at their recorded index, and before the visible ones |
| An edit of one line lost the cents of the others | A total linked all conflicts into one group | A source field that `up` ignores for every probed value is no conflict. Source lists without a key are compared by index. Small groups are searched for a valid subset |
| PENDING to PROCESSING was undone | The checksums are of `up`'s result, which is equal for both | The residual has checksums of the payload's enums beside its own. For other types and stored residuals, a change that `up` cannot see is refused if the record without it equals the stored one |

**Rejected by reasoning.** Checksums of all source fields would keep a guessable copy of erased numbers, and would change the
hidden-fields digest with each write, so that puts of a hot key conflict. Refusing every change that `up` cannot see would
lose the written constant when the payload has a constant that the old version's residual restored.

**Failed attempt.** An ignored field that is stored with its constant counts as edited. Numbers were exempt, because a total was 0 in samples without
elements, and so an edit between two status codes was undone (`old-edit-undone-by-status-code`). Now the samples must have the record's elements, down to
the second level only, since they never have a deep tree (`old-edit-undone-beside-nested-list`).

**Cost.** A conflict runs `up` on up to 24 probe values for each kind of changed field. A residual with an enum grows by about 25 bytes.

**Test.** `EditMergeTest`, `GeneratedChangeTest`.
