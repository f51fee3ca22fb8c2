# A new write soon after a table's restore had an unknown outcome

Found by an independent tester (a model), area history. Case: `write-after-quick-restore-has-unknown-outcome`.

**Cause.** A client keeps a shard's history position for 10 s. The restored shard refused a higher one like an expired one, with `HISTORY_EXPIRED` and an unknown outcome.

**Fix.** The shard refuses a position above its own with a known outcome, because its state cannot hold an attempt of that request. Unless another attempt is unresolved, the client reads the position and sends the request once more.

**Rejected by reasoning.** Dropping the position with each generation: the write can begin before the client knows of it.

**Test.** `EarlierGenerationTest.acknowledgesWriteThatStartsSoonAfterRestoreOfTable`.
