# One failed read erased a coordinator's stored state

- **Found by** an independent tester (a model), with a library that injects `EIO`. Case: `read-error-erases-coordinator-state`.
- **Symptom.** A restored coordinator failed to read `coordinator/state` once at its start. Three seconds later the intact file of 5,944 bytes had 36, and the cluster needed `trust-disk`.
- **Cause.** After a storage failure, `HeapStateMachine` writes its heap to the file and reads that again. It assumed that the heap had been loaded.
- **Fix.** It writes only after a read has succeeded.
- **Test.** `HeapStateMachineTest`.
