# A replica of one Redis server kept every process from starting

- **Found by** an independent tester (a model). Case: `redis-replica-blocks-startup`. A managed service attaches a replica while it scales or upgrades a server.
- **Cause.** A refusal of any one server failed the start, although the same server could have been down without harm.
- **Fix.** A refused server counts as down, for every kind of refusal, while its group keeps a majority of others. Each reconnection checks it again.
- **Kept.** A server that is listed twice still fails the start, because that is an error in the file and never ends by itself.
- **Test.** `RedisCacheTest.startsWithoutOneServerThatTakesPartInReplication`.
