# A put could drop an old field in elements that it did not override

Noted by an independent tester (a model) from the code of `ConflictSearch`.

**Symptom.** If every second candidate caused a conflict in its own element and in the next, the search blamed all of them. Both of its shortcuts did.

**Cause.** They check their guess on two contiguous halves, in which any regular pattern is balanced.

**Fix.** Up to 256 candidates get the exact search. Above that, the halves are chosen by a hash of the index, so a wrong guess must hold for a pseudo-random split.
That is no proof: a single such pair among more than 256 overridden elements passes half of the time. The exact search takes 2 log n trials of up to a second each, with which a put of 3,000 elements would time out.

**Cost.** An overriding put in 17 to 256 elements makes up to 17 trials in place of 3. **Test.** `ConflictSearchTest.blamesNoCandidateWhoseNeighborCausesTwoConflicts`.
