# A former primary that waited for the coordinator hid the other hosts of the URL

- **Found by** an independent tester (a model), from the code. It has no case.
- **Symptom.** A starting process stayed on a restarted former primary, and any process on a suspended one, although the URL named
  the current primary.
- **Cause.** Admission checked whether the server waits before it checked its generation, and a suspended server's generation was
  not checked at all.
- **Fix.** Admission checks the generation first. A process leaves a server that has been suspended in an older generation for 4
  s.
- **Rejected.** Leaving at once: a restored primary is also in an older generation until its fence arrives, and the next host can
  be the server that it replaces.
- **Cost.** Such a process fails over 4 s later than from a running former primary.
- **Test.** `DatabaseRecoveryTest.passesOverFormerPrimaryThatWaitsForCoordinator`.
