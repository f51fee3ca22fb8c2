# Two mistyped `cache replace` commands locked the cache out

- **Found by** an independent tester (a model), area "operator". Case: `cache-replace-typo-locks-out-cache`.
- **Symptom.** No write to a cached row was acknowledged, and the corrections never completed.
- **Cause.** Any address was published, and the next seal needs a majority of the published map.
- **Fix.** Before it logs the command, the leader asks the address for its node ID (`cache.getNodeId`).
- **Another spelling** of the address passed that check, and the node never found itself in the map (`cache-replace-address-alias`, by another such tester).
  The leader now also asks for the address in the node's own file (`CacheCommandsTest.refusesAnotherSpellingOfTheReplacementsAddress`).
- **Cost.** The replacement must be listening, as the manual already said.
- **Test.** `ClusterIdentityTest.refusesCacheReplacementThatDoesNotAnswerWithItsNodeId`.
