# Another spelling of a cache node's address stopped the cache, or lost its entries

Found by an independent tester (a model), area operator's tools. Cases: `upgrade-keeps-cache-address-alias` (a regression), `rolling-rename-stops-cache`.

**Cause.** Peers and the replica map compared addresses as text. A node whose file had a host name for the same IP address was refused as a waiting replacement, and so was ready while empty.

**Fix.** If the texts differ, the peer asks the node at the member's address for its own (`cache.getAddress`), and accepts the sender if that is the sender's. The node finds itself in the map the same way.

**Rejected.** Resolving the names: each host can resolve them differently, and one node can have several IP addresses.

**Cost.** A replacement is ready up to 2 s later.

**Test.** `CacheCommandsTest.keepsEntriesThroughRollingChangeOfAddressSpelling`.
