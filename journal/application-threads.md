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
