# One build's puts of a hot PostgreSQL row starved the other's

- **Found by** a review of the journal (K20), and then measured. It has no case.
- **Symptom.** Two builds put one row continuously, and each kept a field of the other. Some puts did not end until the load did.
- **Cause.** A conditional write needs a read and a commit with no other commit in between, and the adapter had no reservations. Updates had the same weakness.
- **Fix.** After four conflicts, a process records a reservation in an unlogged table before it reads. Other commits of the key wait for the end of that one reservation, at most 250 ms.
  The write keeps its condition, so a lost reservation costs only a conflict.
- **Rejected.** Holding the key's lock from the read to the commit: a paused process would keep it. Only waiting for that lock before the read: it does not stop the next commit.

The longest put in 20 s, with eight threads in each process, half of them of each build. One run each, on a busy machine; none had an error.

| Processes | Before | After | Puts before, after |
|---|---|---|---|
| 2 | 19.2 s | 1.4 s | 8,679, 7,816 |
| 8 | 20.9 s | 3.5 s | 8,700, 6,511 |
| 16 | 20.7 s | 7.0 s | 8,051, 6,020 |

- **Limits.** Waiting processes win in random order, so the longest write grows with their number. A write in an application's transaction neither reserves nor waits.
- **Cost.** One more statement in each commit, and up to a quarter of a contended key's throughput.
- **Test.** `KeyReservationsTest`.
