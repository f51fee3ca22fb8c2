# Builds with diverging converter chains were admitted

Found by independent testers (models), areas releases and operator's tools. Cases: `outage-admits-other-chain`, `refused-member-locks-out-fleet`,
`skipped-version-restores-canary-value`, `restore-forgets-converter-chain`, `apply-locks-out-recorded-build`.

**Symptom.** Two builds read different values of one row, or an older value replaced an acknowledged write.

| Cause | Fix |
|---|---|
| A shard knew the registered versions, but not which chain runs | The fence marks the versions that diverge from the latest admitted build. A shard leaves such a build to the coordinator |
| A process that a shard had admitted counted against the fleet's build | A running build of an abandoned chain refuses no other |
| Only a lower predecessor than the registered one was refused | So is a higher one |
| A recovered coordinator dropped the fence's predecessors | It keeps them |
| After [1, 3], a build with [1, 2, 4] read the older residuals of version 2 | A new version cannot extend an abandoned chain |
| Only running builds were compared, so [1, 3] locked out a stopped service with [1, 2] | A new or abandoned chain is also compared with the recorded builds of other, stopped services |

**Rejected.** Refusing at a shard whenever the fence has diverging versions would also keep the fleet's own build from starting during an outage.

**Kept.** An explicit revert from [1, 3] to [1, 2] reads the residuals of version 2, as any revert does. Refusing it would lock out the previous build.
Only recorded builds of stopped services count: a service's last build would refuse the first of two services that are stopped in order to change their chain.

**Cost.** After versions [1, 3], a build with [1, 2, 3] is refused. `ConverterAdmissionTest` had expected that build to be admitted.

**Test.** `ConverterAdmissionTest`: `buildsWithDifferentChainsAreRefusedTogether`, `laterBuildCannotSkipVersionThatHoldsResiduals`, `shardAdmitsOnlyChainInUseDuringOutage`,
`abandonedChainIsExtendedOnlyAfterARevertToIt`, `buildThatWouldLockOutAStoppedServiceIsRefused`.
