# Moving all cache nodes with one edited file lost every entry

Found by an independent tester (a model), area history. Case: `cache-move-with-one-file-loses-entries`.

**Symptom.** Three `cache replace` commands succeeded, every node was ready, and 2,000 of 2,000 entries were gone.

**Cause.** The replica map lacks the original addresses. So the three replacements took each other for their peers, and completed an empty copy.

**Fix.** The command asks the replacement which node its file has for each peer that the map does not name (`cache.getPeerAddress`), and refuses if none of its peers is a member,
or if one is not and the replacement has already completed a copy. It compares the nodes' own addresses, so another spelling passes.

**Failed attempt.** Refusing every such address also refused the first of two moves, which loses nothing, and `cache-replace-typo-locks-out-cache` failed. That replacement stays unready until it restarts with the right file.

**Cost.** A silent peer must have the same spelling in the files of the replacement and the coordinator.

**Tests.** `CacheCopyTest`: `refusesReplacementWhoseFileHasTheLaterMoves`, `refusesReplacementThatHasCopiedFromOtherWaitingReplacements`, `keepsEntriesIfFileOfReplacementHasOneLaterMove`, `keepsEntriesThroughMovesWhoseFilesHaveTheEarlierOnes`.
