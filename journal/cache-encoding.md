# Cache batches without an object for each command

This continues [cache-batches.md](cache-batches.md). All figures are local: a machine with a load average of 40 to 120, one run each.

## Problem

`marketplace`'s traffic took 18.5 cores, of which the cache nodes 4.6 and the senders 6.3. Protobuf was 27% and 16% of those.

## Options

| Option | Result |
|---|---|
| A new binary layout, with header, format and versions once a batch | Not built. A batch of 15 commands comes from about 13 sessions, so few headers repeat. Redis, the conformance suite and other clients would need a second codec |
| **The same bytes, read and written field by field (chosen)** | One schema. `BatchCodecTest` compares the code with the generated one |
| A sleep only on those I/O threads of a node that have several busy senders | 1.6 cores against 1.4 without it, so no gain within the noise. Not kept |
| Fewer I/O threads on a node | Not tried: two senders on one thread would queue behind each other at peak |

A replica now decodes commands into one reused cursor, and copies an entry straight into the response. A client serializes a command once, on the calling thread, a READ from
a template. It parses one of three equal replies, and tests each quorum rule once for them.

## Results

62,500 cache calls a second from two senders, on 12 cores, in the last 5 s windows of a run.

| | Cache nodes, cores | Senders, cores |
|---|---|---|
| Before | 1.5 to 1.7 | 1.8 to 2.0 |
| After | 1.4 | 1.7 to 1.8 |

| Share of a sender's samples | Before | After |
|---|---|---|
| Building and serializing a batch | 6.7% | 3.4% |
| Parsing responses | 7.0% | 5.1% |

So it gains about a tenth, where the profile had suggested a third on the nodes.

Sockets, Netty and wake-ups are now about half of a node's time. They fall only with fewer, larger batches; an earlier prototype paid 28% of the median latency for 9% of CPU time that way.
No frame of a sender's profile outside the socket calls exceeds 5%. The largest are the latency histogram and timer of each session (4%), and the stages of futures (6%).

## The sender's I/O thread

On a quiet 32-core machine, before the new encoding, the one I/O thread of a sender's cache traffic was 83% busy at 42,000 calls a second. Any disturbance saturated it.

| Option | Result |
|---|---|
| Two sets of connections, chosen by key | Not built. It doubles the batches, and sockets and wake-ups are half of the cost on both sides |
| A second internal thread for the replies | Not built. It adds a thread switch, and is again one thread |
| **The application pool handles the replies of a batch of at least four calls (chosen)** | An asynchronous call goes there anyway, and the pool adds threads when it falls behind. The I/O thread takes the task back after 10 to 20 ms, so blocked application threads cannot deadlock |

Locally the thread was 48% busy at 31,000 calls a second before, and 43% at 42,000 after, with 18% on an application thread. What remains on it is mostly per batch, and so shrinks under a backlog.
A set's second round now starts from the application thread, which costs it one more thread switch.
