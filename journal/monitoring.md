# Monitoring over HTTP

## Where the fleet's metrics come from

The state is confined to the leader's event loop, so a gauge cannot read it.

| Option | Result |
|---|---|
| Gauges inside the leader | Not built: the series would move at each election, and repeat the logic of `status`. |
| A status call per scrape, chart history in the browser | Not built: a scrape would wait during an election, and a page opened during an incident would have empty charts. |
| Every coordinator calls `status` every 2 s | Chosen. One call feeds the gauges and 30 minutes of samples, and also measures availability. |

With 2,100 sessions, `/api/status` was 5.6 kB and took 39 ms, and `/metrics` 9.0 kB and 54 ms (one request each, at a
load average above 100 on 32 cores).

## The cost of the port

One coordinator with TLS, serial collector, measured once when it became ready:

| `httpPort` | CPU | Resident memory | Threads | Javalin, Jetty and Prometheus classes |
|---|---|---|---|---|
| None | 3.9 s | 184 MiB | 25 | 0 |
| Set | 4.9 s | 200 MiB | 29 | 720 |

## TLS

Jetty takes its `SSLEngine` from `TlsCredentials`, so both ports have one policy. Certificates name a role, but HTTP
clients verify a host name, so they now also name `localhost` and `127.0.0.1`. Naming the real hosts would require new
certificates for every added machine, and the authority's key is discarded. Debian's Prometheus and curl both connect
with the settings in `docs/reference/monitoring.md`.

## What the page showed with 2,100 sessions

The browser test passed on a page with two defects that only a look revealed: the four node services came before the
applications in the list of builds, and events did not name their format. A held change also has an `OLD_RECORDS`
blocker and a rate of 0, so the first stall alert would have fired on every hold.
