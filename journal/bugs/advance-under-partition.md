# A change advanced under a partition, or a running member was evicted

- **Found by** independent testers (models), areas "procedures" and "releases". Cases: `probe-proxy-evicts-partitioned-member`,
  `idle-evicted-process-unannounced`, `url-hook-accepts-partial-answer`.
- **Symptom.** A partitioned member behind a proxy counted as paused. An evicted idle process blocked nothing. The first ten bytes
  of `terminated=false` evicted a member.
- **Cause.** The closed port exposes only a proxy for all ports. Announcements used only channels that had been called. The hook
  ignored the declared length, cut the answer at 256 bytes, and limited each read instead of the call.
- **Fix.** A member with a configured probe port also listens on an ephemeral one, for which nobody can have configured a proxy; a
  pause needs both to accept. A process without a used channel announces itself to three nodes. An incomplete, oversized or late
  answer of a hook is an error.
- **Rejected.** Requiring a refusal at the closed port: a firewall that rejects sends one too.
- **Cost.** Two more sockets for a session with a fixed `probePort`. If a firewall admits only that port, a paused process blocks
  forward steps until it resumes, or the hook or an operator evicts it.
- **Tests.** `VerdictTest.evictedProcessThatHasCalledNoStoreBlocks`,
  `VerdictTest.proxyOfProbePortAloneDoesNotTurnPartitionIntoPause`,
  `TrackingTransportTest.announcesProcessThatHasCalledNoNodeAndChecksNoLinkForIt`, `OrchestratorHookTest`.
