# A hook outlasted its timeout

- **Found by** an independent tester (a model), area operator's tools, from the code. The tests reproduce both.
- **Symptom.** A command that timed out left its children running, eight more every 10 s. A server that sent its headers slowly held one of the eight calls for good.
- **Cause.** Only the program itself was killed. `HttpURLConnection` limits each read, and the deadline covered only the body.
- **Fix.** The program's descendants are killed with it. The wait for the headers ends with a disconnection, also in the Kubernetes hook.
- **Rejected.** `java.net.http.HttpClient` has such a timeout, but refuses host names with an underscore, which work today.
- **Cost.** None. A child that has left the process tree, as a daemon does, is not found.
- **Tests.** `OrchestratorHookTest.commandThatTimesOutLeavesNoChild`, `limitsDurationOfHeaders`.
