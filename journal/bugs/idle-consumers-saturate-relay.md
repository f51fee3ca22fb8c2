# Idle consumers saturated a relay

Found by an independent tester (a model), area core. Case: `idle-consumers-saturate-relay`.

**Symptom.** With 40 idle sessions behind one relay, calls to a healthy queue node failed with `UNAVAILABLE`.

**Cause.** Each long poll held one of the relay's 1,024 permits for that node.

**Fix.** Long polls have their own 16,384 permits.

**Cost.** They can take half of a relay's admission limit.

**Test.** `RelayTransportTest.longPollsTakeNoPermitOfOtherCalls`.
