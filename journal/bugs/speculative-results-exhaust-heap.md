# Speculative read results exhausted the heap of a table node

- **Found by** an independent tester (a model), and traced by another with a heap dump. Case: `reads-of-large-row-crash-table`. A regression of 0.4.0.
- **Symptom.** 3,000 concurrent reads of a 500 kB row ended a node with 512 MiB. 465 of 476 MiB were results that waited for `GET_TERM`.
- **Cause.** `readSpeculatively` read the row at once and held it until a peer had confirmed the term. The transport counts a response only after that, and a lagging I/O thread delays the confirmation without limit.
  The transport's own limits were constants, which added up to 960 MiB on any heap, and it counted a request only once its whole body was buffered.
- **Fix.**
  - A node holds at most 8 MiB of speculative results. It drops a further one, and repeats that read after the confirmation.
  - Each priority gets at most a quarter of the heap or the direct memory, whichever is smaller. From 2 GiB on, the limits are the former ones. A single message above a limit passes while no other is counted, so every stated size still works.
  - A request above 16 KiB counts from its header on. If it is refused, its body is discarded as it arrives.
  - Unsent data had no total limit, since each connection could add one more large response. At twice the limit no connection gets one.
- **Follow-up.** A tester of the fix read that a sender which pauses within a request holds its reservation for ever. Its connection now closes after 10 s without a byte (`StalledRequestTest`).
- **Rejected.** Speculating only for results under 4 KiB needs no counter, but reads every larger row twice, also with no load.
- **Cost.** Two atomic operations for each `get`. In a flood, a row is read twice.
- **Tests.** `ReplicationTest.holdsOnlyEightMebibytesOfSpeculativeResultsAndRepeatsTheOtherReads`, `AdmissionControlTest`, `NettyTransportTest.refusesRequestBeforeItsBodyArrivesAndReleasesThoseOfClosedConnections`, `FrameWriterTest.idleConnectionIsOverloadedOnlyAtTwiceTheLimit`.
- **Not fixed.** A client with 4 GiB exited once with 1,920 cache reads of 1 MB in flight; it receives each value from three replicas, and counts calls, not bytes. One service's large reads still delay the others' calls.

## Before it was traced

One session starts 3,000 reads of a 500 kB row on three nodes with 512 MiB each, on 8 cores. This is a regression, and its cause was not traced.

| Build | Runs with a crashed node |
|---|---|
| bd97487d | 0 of 5 |
| 86b2593d, on a saturated machine | 2 of 3 |
| 1bc84954, saturated; idle | 2 of 4; 2 of 3 |
| The same without `SurvivorRatio`; also without the fixed young generation | 3 of 5; 3 of 4 |

The first guesses, the machine's load and those two JVM options, were wrong. The next suspect is the admission of reads by the size of their requests, which a tester noted above.
