# Two mistyped `cache replace` commands locked the cache out

- **Found by** an independent tester (a model), area "operator". Case: `cache-replace-typo-locks-out-cache`.
- **Symptom.** No write to a cached row was acknowledged, and the corrections never completed.
- **Cause.** Any address was published, and the next seal needs a majority of the published map.
- **Fix.** Before it logs the command, the leader asks the address for its node ID (`cache.getNodeId`).
- **Cost.** The replacement must be listening, as the manual already said.
- **Test.** `ClusterIdentityTest.refusesCacheReplacementThatDoesNotAnswerWithItsNodeId`.
