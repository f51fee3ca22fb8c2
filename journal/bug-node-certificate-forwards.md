# A node's certificate can act as an application (open)

- **Found by** a model's review of the manual (K29, X44). Test: `CertificateRolesTest.nodeCannotActAsApplicationThroughForwarding`, expected to fail.
- **Cause.** On the second hop of `leader.forward`, the leader sees only the follower's certificate, and all nodes share one.
- **Failed attempt.** Checking the caller's role on both hops made that test pass. Under TLS, an application's request through a follower then got `PERMISSION_DENIED`, so a client that reaches
  only followers would fail. Checking the first hop alone changes nothing, because the caller can address the target directly.
- **Why no fix takes the right away.** A replica must be able to copy every record of its shard, and to append to its log as the leader. A signature of the client on each forwarded request
  would close this method, and leave both. A certificate for each node would limit them to that node's shards, but Raft still trusts its replicas.
  `CertificateRolesTest.followerForwardsRequestOfApplicationAndPeerCopiesSnapshot` shows the forwarding that must work, and the snapshot that the certificate opens.
