# A URL with several hosts kept leading to a former primary

- **Found by** an independent tester (a model), from the code. It has no case.
- **Symptom.** An application's pool replaced each refused connection by another to the same first host. With `loadBalanceHosts=true`, a survey of the hosts could miss the new primary.
- **Cause.** The driver takes the first writable host, or a random one, and knows nothing of generations.
- **Fix.** The adapter's own connections ignore `loadBalanceHosts`. A refused connection of an application's pool marks its host as read-only in the driver, which passes over it for
  `hostRecheckSeconds`; an accepted one removes the mark.
- **Second fix.** The driver also passed over a promoted host that it had found read-only in the last 10 s. The survey now connects to each host alone, and the adapter's pool
  ignores those statuses once after a refusal (`DatabaseRecoveryTest.findsPromotedHostThatDriverRemembersAsStandby`). An application's pool can still wait those 10 s, within its 15 s of retries.
- **Rejected.** The mark for a pool without `targetServerType=primary` in its URL: the right server is refused too until its fence arrives, and the pool could then keep connections to a standby.
- **Cost.** The pool tries the former primary again every 10 s, which delays one caller by 200 ms.
- **Test.** `DatabaseRecoveryTest.findsPrimaryBehindFormerOneInUrlOfApplicationPoolAndWithLoadBalancing`.
