# The test kit rejected a permitted list without a key

Found by an independent tester (a model), in the clients. `checkChange` failed for a list that goes from dollars to cents, which 0.2.0 accepted.

Equal elements are matched in order, so an edit of one can move the other's cents, and `EditCheck` took that for a loss. It now skips an element that has an equal one before or after the edit.

**Test.** `FormatTesterTest.acceptsListWithoutKeyThatLosesDigits`.
