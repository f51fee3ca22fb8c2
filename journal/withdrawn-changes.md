# Changes that were withdrawn, and restored

Several large fixes were each tested alone, and then combined. The whole suite failed on the result, 57aa7a4, so 14dc3be restored the code of
9ca0202. The mistake was to merge on the strength of static checks and selected tests. All of it is in the code again.

| Failure on 57aa7a4 | Cause |
|---|---|
| `RandomRunTest`, seed 196: P2, a read returned `untilV2=0` | See below |
| `ExactlyOnceTest` read 2 cents, not 1 | It expected a stale read, which the replay of invalidations without a coordinator had removed |
| `SafeguardTest` found no violation without the converter identity | Few runs corrected a converter between a switch and its rollback. One switch in ten is now followed by both |
| `ArchitectureTest`, `ProtocolDocumentTest` | A call of Netty outside `rpc`, references to `java.net` in `core`, and two undocumented methods |

## The converters of a skipped version

Seed 196 failed in the test's JVM, but not from the command line, where its trace hash also depended on the JVM's options. That difference is unexplained.
Seed 4960 of the restored code, the only failure in 7,000, had the same symptom, and was traced. A change from version 1 straight to 3 compared and pinned only the converters
to version 3. Two builds with different converters to version 2 ran together: one converted a row up, and the other converted it back. A switch now covers every version that it passes through.
