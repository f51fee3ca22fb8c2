# Application code and I/O threads

Converters, `derive`, update functions, asynchronous handlers and callbacks ran on the two I/O threads. A converter that
took 20 ms raised an unrelated read from 1.6 to 164 ms.

| Option | Result |
|---|---|
| Run inline until a call is measured to be slow | Not built: the first slow call still stalls the others, and one that blocks stalls them for good |
| Switch threads only for converters | Not built: codecs and callbacks are application code too |
| A cached thread pool | Not built: a batch of responses would start a thread for each |
| A fork-join pool: chosen | It wakes another thread only while tasks wait, and replaces one that waits for a future |

A blocking read decodes on its caller, and a blocking write completes there, so they pay for no further switch. A read
now releases its epoch before it decodes, so a slow `derive` does not delay a phase change either.

`HandlerBenchmark cache` reads one key in a closed loop, from the callbacks. That is the worst case: the next request
also has to wake the I/O thread. Three alternating pairs of JVMs, second run of each, on 32 shared cores with a load
average of 30 to 80:

| Reads in flight | On the I/O threads, reads/s | On application threads |
|---|---|---|
| 1 | 3,443, 3,673, 3,816 | 1,442, 1,635, 1,685 |
| 256 | 258,000, 233,000, 177,000 | 153,000, 155,000, 121,000 |

Steps on distinct rows fell from 2,192, 1,316 and 1,037 a second to 1,017, 1,063 and 785, while the load rose within each
pair. A wake-up is slow on an oversubscribed machine, so an idle one should lose less; that was not measured.
`new SystemEnvironment(Runnable::run)` restores the previous behaviour. The simulator uses it too, because a switch of
threads is only a further delay of the response.

## One wake-up for a batch

In `marketplace`, the web processes used 7.5 cores, against 4.6 at dc71e2e. The fork-join pool woke a thread for nearly every completion.
The pool now has one queue and one worker for it, which an I/O thread wakes only after it has handled all of its responses. Another worker starts if a task has run
for 0.2 ms when the next is submitted, or if a monitor, every 1 ms, finds a task that has waited for 0.5 ms. So a blocked task delays others by about 1.5 ms at most.

Cores of the three web processes over 8 s, at full traffic, from `schedstat`. Three alternating pairs, on 32 virtual cores whose host withheld two or three.
The new commit also had the new [budget](budget-controls.md), which runs in other processes.

| Stage | Threads | A wake-up for each task | One for a batch |
|---|---|---|---|
| Before the change | Application | 2.0, 1.5, 1.7 | 1.0, 1.0, 1.0 |
| | All | 7.0, 5.5, 5.9 | 4.8, 5.0, 5.3 |
| Migrating | Application | 2.2, 2.0, 2.0 | 1.1, 1.1, 1.1 |
| | All | 6.8, 6.7, 6.6 | 5.7, 5.6, 5.8 |

An earlier single pair gave 8.5 and 4.7 cores before the change. These runs say nothing of p99: their warm-up of 8 s was too short. dc71e2e was not run on that host, and
`HandlerBenchmark` was not repeated. A profile of the I/O threads, half of what remains, showed no second cause: mostly Protobuf, and the cache's quorum rounds.
