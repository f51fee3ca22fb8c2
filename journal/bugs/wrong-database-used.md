# A running process used a former primary, an empty database or another cluster's

Found by an independent tester (a model) of the area "stores". Cases: `former-primary-write`,
`former-primary-cache-fill`, `former-primary-single-address`, `empty-database-enqueue`, `other-cluster-database`,
`cluster-mismatch-persists`.

**How it showed.** Acknowledged writes went to the wrong database, reads returned replaced rows, and a process stayed
refused after the address was correct again.

**Cause.** The cluster and generation checks ran in Java against a cached catalog, which belongs to the store and not to
a connection. The server refused only a higher fence.

**Fix.** `check_serving` runs `check_identity` in every transaction: with the header of a fenced call, and otherwise
with the state that the process has adopted. Only a catalog that passed is cached. A refusal closes the pool's
connections, and the next login starts at the URL's next host. The queries of the JDBC wrapper pass no fence, so it
checks each physical connection once in each generation.

**Cost.** One more function call and sequence read in each transaction; one round trip for each pooled connection and
generation.

**Tests.** `DatabaseRecoveryTest.refusesOlderGenerationAndOtherClusterDespiteCachedCatalog`,
`refusesOtherClusterInCallWithoutHeaderAndCachesNothingOfIt`,
`SqlWritersTest.replacesPooledConnectionToAnotherDatabase`.
