# One kind of node could answer or register as another

Found by a review of the manual (a model).

**Symptom.** A client accepted any node's or relay's certificate at any address. Whoever had a cache node's key and could take a table node's address could answer its reads, or collect the sessions' secrets as a coordinator.

**Cause.** A certificate names a role and no host, and only servers looked at their peer's role.

**Fix.** After the handshake, a client compares the server's role with that of the address in its cluster file or placement. It closes the socket below the TLS handler, whose own close would first send the queued requests.

**Cost.** One pass over the placement's nodes for each new connection.

**Not covered.** An address that only the cache's replica map has. It accepts any node's certificate, as before.

**Test.** `MutualTlsTest.sendsNoRequestToServerWithCertificateOfAnotherKindOfNode`.

## Registration

A review of the code found the same on the coordinator. Any server certificate could register under any node's ID, and so replace the range of cluster versions that a finalization reads.
The certificate must now have the role that the cluster file or the placement gives that ID, and that the service names. It costs one lookup for each registration of a node. Test: `ConfiguredNodesTest`.
