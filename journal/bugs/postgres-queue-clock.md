# Setting PostgreSQL's clock back delayed the backlog

Found by an independent tester (a model) of the area "stores". Cases: `queue-clock-set-back`.

**How it showed.** No stored message was delivered for the length of the step.

**Cause.** Deliveries compared `ready_at` with `now()`.

**Fix.** `get_queue_time()` adds an offset, and never returns less than the time of the last heartbeat. A heartbeat
raises the offset when the clock has gone back.

**Cost.** One row read in each queue statement. While the coordinator is down too, the queue's time stands still until
the clock has caught up.

**Tests.** `PostgresQueueTest.deliversBacklogAfterServerClockIsSetBack`.
