# One edit of a list lost or overwrote the hidden fields of other elements

Found by an independent tester (a model) of the area "workflow". Cases: `regrouped-list-loses-fields`, `edit-overwrites-other-element`,
`hidden-element-with-equal-key`, `moved-element-loses-fields`.

**How it showed.** Old code changed one quantity, and the other lines lost their cents and notes. A corrected street replaced a hidden address. A line that
moved to a sibling list lost its note.

**Cause.** If the round trip gives an element another key or parent, the residual holds it whole, or patches it into a hidden element. Any edit contradicted all
of that. A path also named its list, so a moved element was not found.

**Fix.** A write marks such a collection as rekeyed. The merge recovers the written value, applies each edit to the element that `down` reads, verifies the
result, and otherwise refuses (`RekeyedElements`). `MovedElements` follows a key into a sibling list.

**Cost.** One more round trip through the converters for a write whose residual has whole elements. A merge of a rekeyed collection converts the record once for
each edit and candidate: roughly 63 ms for one edit among 1,000 elements, and 2 s for a refusal (single local runs).

**What failed or was rejected.** See [merge-refusals.md](../merge-refusals.md), also for what stays wrong.

**Tests.** `RekeyedHistoryTest` and `ListShapeHistoryTest`, with seeded histories. `EditMergeTest.keepsHiddenElementsOfAnyCountBesideAnEdit` had asserted the
overwrite, and now asserts that the visible element gets the edit.
