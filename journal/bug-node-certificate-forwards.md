# A node's certificate can act as an application (open)

- **Found by** a review of the documents. Test: `CertificateRolesTest.nodeCannotActAsApplicationThroughForwarding`, expected to fail.
- **Cause.** On the second hop of `leader.forward`, the leader sees only the follower's certificate, and all nodes share one.
- **Options, none built.** Checking the role at the first hop changes nothing, because the caller can address the target directly.
  Without forwarding, a client that reaches only followers fails. A signature of the client on each forwarded request would close
  this path, but take no right away: the same certificate appends to every shard's log and copies its snapshots. Only a certificate
  for each node would.
