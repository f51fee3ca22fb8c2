# A column's normalization counted as an edit

Cases: `client/column-scale-loses-written-fields`, `client/column-scale-rollback-loses-fields`,
`client/column-scale-freezes-derived-field`, `client/jsonb-reorders-written-list`.

**Found by** an independent tester (a model), in the clients.

**Symptom.** With `price` in a `numeric(8,2)` column, a new build's put of net=20, tax=5 was read as net=25, tax=0. A migration
and a rollback erased old fields, and a derived field stopped following its source. A list that the old version holds as a map in
`jsonb` was read in another order.

**Cause.** Residuals and derivation marks describe the payload that the codec wrote. PostgreSQL returns 25 as 25.00, 1E+3 as 1000.0,
10:00 as 10:00:00, and the keys of `jsonb` sorted. Other changes, such as the padding of `char(n)` or the case of a UUID, were already refused.

**Fix.** While a row can be converted, the adapter stores a `WrittenNotation` beside the residuals, and a read applies it. Each entry's key
is a hash that covers the normalized value, so an edit by plain SQL voids the entry. The notation expires with the contract. The list has no residual, and a registration
reaches the database's fence later than the build's first put, so `RowWrite.writer_version` names the writer's version.

Release 0.2.0 stored no notation. For its rows, the merge takes no other scale or time notation for an edit (`StoredNotations`). That rule applies to every store.

**Limits.** A row of 0.2.0 has no trace of its key order, or of whether 5.00 was derived as 5 or written, so no fix can restore either: a put of 5.00 and the conversion to 5 leave the same row, and after an edit of the source the first must stay and the second follow. Before the expand, an older build's write to a row without
residuals gets the column's scale again.

**Cost.** During a change, `numeric(8,2)` returns 1.5 as 1.5. While a newer version is registered, each write to `jsonb` or mapped columns parses
its payload once more, and so does a read of a row with a notation. A notation takes about 15 bytes for each rescaled number, and 15 bytes plus one per key for each kind of object.

**Test.** `WrittenNotationTest`, `StoredNotationTest`.
