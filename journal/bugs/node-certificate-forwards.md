# A node's certificate could act as an application in every store

- **Found by** a model's review of the manual.
- **Cause.** On the second hop of `leader.forward`, the leader sees only the follower's certificate, and all store nodes and relays shared one. So a cache machine or a relay could read and write the table.
  It could also call Raft there, and enqueue without any forwarding: several methods allowed every role, although no node calls another store.
- **Fix.** Each store has its own role, and a relay's listener has one without access to records. Raft calls, attachments, cache copies and second hops need the role of the receiving node. The methods for
  every role are now for applications, operators and the coordinator.
- **Failed attempt.** Checking the caller's role on both hops. Under TLS, an application's request through a follower then got `PERMISSION_DENIED`, so a client that reaches
  only followers would fail. Checking the first hop alone changes nothing, because the caller can address the target directly.
- **Rejected.** Accepting the former `node` certificate as well: an upgraded cluster would keep the hole without notice. The authority's key is not kept, so the upgrade needs a new directory for every process.
- **Limit.** A replica must be able to copy every record of its shard, and to append to its log as the leader. A signature of the client on each forwarded request
  would close this method, and leave both. A certificate for each node would limit them to that node's shards, but Raft still trusts its replicas.
- **Tests.** `CertificateRolesTest`. Its `followerForwardsRequestOfApplicationAndPeerCopiesSnapshot` shows the access that remains.
