# The time of CI

**Problem.** `.ci/run` took 35 minutes on 32 cores. Maven starts a module after the tests of its dependencies, only `cli` used more than one JVM, and the
audit and the known-issue case ran last and built again. The target was 12 minutes with the same tests, seeds, limits and timeouts.

**Result.** `testing/run` builds once, then gives each class, the audit and each case a process on its own cores. The target is met on one machine, once.

| Runner | Machine | Whole run | Build | Failures |
|---|---|---|---|---|
| First version | 3 pairs of Xeon cores, shared with builds for 10 minutes | 2,874 s | 130 s | none |
| First version | 32 EPYC cores | over 860 s, three times; only `SafeguardTest` remained | | not recorded |
| With shards, 15 scenarios at once | 32 Xeon cores | 688 s | 143 s | an outdated API baseline |
| The same runner, fewer tests | 32 EPYC cores | 844, 778, 814 s | 126, 145, 159 s | the baseline; a scenario twice; a count of round trips twice |

The last two changes, which start three more classes early and run eight scenarios at once, came after these runs.

## Where the time goes

The 688 s run, with 345 jobs and 3,609 tests:

| Jobs | Sum of elapsed seconds | CPU seconds | Longest |
|---|---|---|---|
| `cli` | 2,046 | 2,028 | `SpringShopTest`, 341 s |
| Scenarios | 1,927 | 3,599 | 222 s |
| Simulator | 1,913 | 2,518 | `RandomRunTest`, 204 s |
| PostgreSQL | 843 | 917 | `DatabaseRecoveryTest`, 66 s |
| Audit | 416 | 747 | |
| Others | 1,023 | 1,706 | `MergeLawsTest`, 78 s |

The floor of the tests is 11,515 CPU seconds on 32 cores, or 360 s; they took 543 s. Most of the gap is `cli` and PostgreSQL, which leave one of their two cores
idle. They keep both, because they have real timeouts. On a machine with two cores the jobs run in turn, which by the sum above takes about 2 hours 20 minutes. That was not run.

## Options

| Option | Result |
|---|---|
| `mvn install`, then Surefire for all modules at once | Checkouts would overwrite each other's artifacts in the local repository, and Surefire cannot pin a fork. Not built. |
| Maven for each class | Its start-up would be paid 300 times. Not built. |
| JUnit's console launcher for each class, with the options and class path that Maven writes | Chosen. A trivial class takes 1 to 2 s. Every job sees a two-core machine, so a pass on 32 cores says something about two. |
| A list of durations, for the order | It would go stale. Modules run in reverse order, and a tag starts a class early. Without the tag a class still runs. |
| C2 and the parallel collector for Maven | 164 s against 184 s on six cores, one run each, for 30% more CPU. An earlier default run took 160 s. Not kept. |

## Each change by itself

| Change | Gain |
|---|---|
| One build, and a process for each class | From 35 minutes to an estimated 23: `SafeguardTest` started late, and takes 939 s on two cores |
| Nine shards of `SafeguardTest` | The longest takes 201 s. This is most of the step to 688 s |
| One core for the simulator's single-threaded classes | About 36 s, computed from their 1,150 s of idle core time |
| Three more classes start early | Up to 50 s, estimated from the end of the 688 s run |
| The shaded transport jar keeps its time | An unchanged build recompiles nothing; before, it recompiled every dependent module. `testing/run server/queue` after an edit takes 33 to 35 s on six cores |

## The same tests

On the tests of release 0.3.0, Surefire and the runner agree class by class: 297 classes, 3,380 tests, 81 skipped. That run of Surefire left out the 18 safeguards and 15 scenarios, which make the
runner's 3,413. Temporary classes showed that the run fails, and names the cause, after an `assert`, a failed `@AfterAll`, a missing argument source, a failed property, `System.exit(0)` and a halted JVM.

## What failed, and wrong guesses

- I expected the scenarios and the audit to be longest. It was `SafeguardTest`, whose eight threads had hidden 1,569 CPU seconds.
- One shard for each scenario worked on the Xeon. On the EPYC, some scenarios then used less than one core, took up to 2.7 times as long, and one failed in two of three runs. With eight at once they had used 1.7 to 1.9 cores there.
  So they share something other than cores, probably the disk. Neither that nor the failure's message was captured. Eight is the measured setting.
- `commitsAndEnqueuesWithNoAddedRoundTrip` counted four requests instead of two. Three copies of its class on two cores reproduced it once: the connection's primary lease had expired, and the two requests renewed it.
  The test now starts on a new connection, which has a whole lease, and keeps its counts.
- Keeping the jar's time exposed an older hole: Error Prone runs inside the compiler, so after a build with `-Dquick`, `mvn verify` checked nothing that was current. A checked build now deletes the classes that are newer than the last one.
- I first searched the class file for `shards=N`. Two tests contain that text in an expected message or option, and would have run several times. The runner reads the annotation in the source.
