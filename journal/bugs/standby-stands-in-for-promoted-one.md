# Another standby renewed the lease of a former primary

- **Found by** an independent tester (a model), area "operator". Case: `returning-standby-renews-former-primary`.
- **Symptom.** A standby returned from maintenance to a primary whose other standby had been promoted. A cut-off process read a replaced value, and its acknowledged write was lost.
- **Cause.** The lease recorded only the number of standbys.
- **Fix.** It records each standby's `application_name` and address, for 10 s after the coordinator last found it, and a probe must reach each of them.
- **Rejected.** The process ID of its WAL sender: a reconnection during a coordinator outage would stop the traffic.
- **Remains.** The primary knows nothing else of a standby, so two with one name and address could stand in for each other.
  A [later fix](../postgres-failover.md) ends that for the default name.
- **Cost.** During a coordinator outage, a standby that returns with another name or address counts as failed.
- **Test.** `PrimaryLeaseTest.acceptsNoOtherStandbyInsteadOfKnownOne`.
