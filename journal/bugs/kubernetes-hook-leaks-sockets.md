# The Kubernetes hook leaked a socket for each error status

- **Found by** an independent tester (a model), area "procedures". Case: `kubernetes-hook-leaks-sockets`.
- **Symptom.** With 100 silent members whose pods were gone, the leader held over 700 connections until each garbage collection.
- **Cause.** The body of a response other than 200 was neither read nor closed.
- **Fix.** It is drained and closed, so the connection is reused.
- **Test.** `KubernetesHookTest.reusesConnectionsAfterStatus404`.
