# The handlers' latency was a clock value

Found by independent testers (models), areas releases and operator's tools. Cases: `handler-latency-is-clock-value`, `handler-latency-is-uptime`.

**Symptom.** `status` and the meter showed a p99 of 60 s for handler steps, and the backfill's budget read that constant.

**Cause and fix.** `ClientMetrics.measureLatency` passed the start time as the latency. It passes the elapsed time.

**Cost.** The budget now yields to slow handlers, as docs/reference/backfill.md says, which can slow a backfill. Whether this bug caused K24 is not established.

**Test.** `OperationRunnerTest.measuresElapsedTimeOfHandlerStep`.
