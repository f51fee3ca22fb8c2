# Trial as a new user

A model that had written none of the code used the product from the README: a clone, the archive unpacked under a path with
a space, the tutorial's code and commands, backup and restore, about 70 command lines, and the HTTP paths. The restore
returned a contracted cluster to its earlier state, also with two data directories missing. No command printed a stack trace.

| Finding | Fix |
|---|---|
| `cluster up` failed with `INTERNAL` without a data directory, which is the state of a replacement machine | It creates the directory |
| A missing payload file or an impossible path exited with 1 and a Java class name | Exit code 2, with the path and the cause |
| A usage error ignored `--json`, and some began `error: Error:` | Both fixed |
| Every node's build was `development` | The jars carry their version |
| `mvn verify` failed on Java 25, in the formatter | A profile selects a newer one. The checks pass on Temurin 25 and the demo on OpenJDK 25 |
| A built checkout did not compile after a pull that removed a Protobuf message | Outdated generated sources are deleted |
| The dashboard showed nothing when a node was evicted, and no queues | An alert area, node counts, queues and the time in a phase |
| A row that violated a PostgreSQL constraint blocked its batch | The worker halves a refused batch and quarantines the row |

For the last, a savepoint per row was rejected without a trial, because every batch would pay for it. Halving costs about
2 log2(n) requests per refused row, needs no protocol change, and serves any adapter.

Of 129 variants of a cluster file, a scenario, a table mapping and a manifest (encodings, line endings, pasted text), none was
misread. One was wrongly refused: a manifest named `.JSON`.

## Start-up time

`phasegate status` loads about 4,000 classes. Three alternating runs each, on a machine with a load average of 60 to 90:

| Change | Before, s | After, s |
|---|---|---|
| A class archive alone | 1.70, 1.82, 1.96 | 0.80, 0.94, 1.09 |
| Also building only the named subcommand | 1.65, 1.85, 2.02 | 0.75, 0.81, 0.89 |

The first trial of the archive gained only 15%. Its path had a space, and the gain appeared when the same files were run from
a path without one.

## Tests on two cores

With the build pinned to two cores that other work also used, one test failed: a node's port was taken. `FreePorts` returned
an ephemeral port, which the kernel gave to another connection before the node started. A second run failed in the same way
on all cores. Ports now come from below that range, and a UDP socket reserves each among JVMs. After that fix the two
remaining modules passed. The modules before `cli` took 15 minutes, and `cli` 25.

## Duplication left in place

The audit, the scenario checker and the simulator each have an enum of the promises. The audit must share no code with the
checker, and the simulator's has two more constants.
