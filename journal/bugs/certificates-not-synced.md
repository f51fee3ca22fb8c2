# New certificates were not synced, and Prometheus needed one that can write

Found by two reviews (models), from the code and the manual.

| Symptom | Fix | Test |
|---|---|---|
| After a power failure the keys could be empty, while `ca.crt` existed and so prevented another run | Each file is synced, and `ca.crt` is renamed into place last | `MutualTlsTest.syncsEveryFileBeforeTheAuthorityAppears` |
| The manual gave Prometheus the `application` certificate, which can overwrite every record | A `monitor` certificate, which names no role. The RPC port refuses it, and the HTTP port serves it only the paths that need none | `MutualTlsTest.monitorCertificateCanCallNoMethod`, `HttpInterfaceTest.requiresCertificateAndRoleWithTls` |

A new member of `Role` was rejected: methods that allow every role would have included it, and 0.4.0 would not know it.

**Cost.** 20 syncs for each new set of certificates.

**Open.** The connections of a leaked key stay open after its authority is removed. Closing them at the last step of every rotation would drop all links of a healthy cluster at once, with unknown outcomes for the calls in flight.
A fix must first let each caller move to a new connection when its own certificate changes. `CertificateRotationTest.refusesOpenConnectionOfAuthorityThatWasRemoved` is expected to fail.
