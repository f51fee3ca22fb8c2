# Another spelling of a cache node's address stopped the cache, or lost its entries

Found by an independent tester (a model), area operator's tools. Cases: `upgrade-keeps-cache-address-alias` (a regression), `rolling-rename-stops-cache`.

**Cause.** Peers and the replica map compared addresses as text. A node whose file had a host name for the same IP address was refused as a waiting replacement, and so was ready while empty.

**Fix.** If the texts differ, the peer asks the node at the member's address for its own (`cache.getAddress`), and accepts the sender if that is the sender's. The node finds itself in the map the same way.

**A second fault,** which a model read from the code: a call to the member's address that failed counted as "not a member". So a restarted replica that its peers could not reach was still ready while empty.
That address must now fail twice, a second apart, while the sender's own address answers. Otherwise the sender waits.

**Rejected.** Resolving the names: each host can resolve them differently, and one node can have several IP addresses.

**Cost.** A replacement is ready up to 4 s later, and only if its peers reach it.

**Tests.** `CacheCommandsTest.keepsEntriesThroughRollingChangeOfAddressSpelling`, `CacheCopyTest.peerRefusesNoSenderWhileNeitherOfItsAddressesAnswers`.
