# CI on 8 cores, and the squashed history

**Question.** `testing/run` was built for 32 cores, where it takes 12 minutes. Does it fit 8 cores, 32 GiB and 90 minutes with the same tests and limits?

**Yes, unchanged.** Each job has its two cores to itself, so fewer cores only run fewer jobs at once. 86b2593d passed its 4,293 tests in 2,713 s, of which the build took 203, with at most 13 GiB.
The audit took 625 s against 474, because these processors are slower. No test was moved out of CI. [Flaky tests](flaky-tests.md) has the races that were removed.

**Commit IDs.** The work between bd97487d and 86b2593d is one commit, because its history was lost. The IDs of that period in the journal no longer resolve, and neither do the commits that held rejected designs.
Their descriptions and figures remain. `testing/compatibility/previous-build.tar.gz` has the sources of the build with cluster version 1.
