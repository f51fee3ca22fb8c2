# Reloading certificates

## Problem

A process read its certificates once, so replacing them stopped the whole fleet. An authority that issues certificates for days could not be used at all.

## Options

| Option | Result |
|---|---|
| Jetty's `KeyStoreScanner` | It covers only the HTTP port, and no PEM files. Netty has no reloader; its means is a new `SslContext` for new connections |
| A signal or a command | Applications would have to forward it, and a missed process fails only at the last step of a rotation |
| A thread that polls the files | Every application gets a thread to stop, and the operator must wait for an interval that no one can observe |
| **Read the three files for each new connection** | Chosen. Once the files are there, the step is done. The contents are compared, so neither modification times nor Kubernetes' symbolic links matter |

The cost is three reads of under 1 KB on an I/O thread for each handshake; it was not measured. A `tlsDirectory` on a hanging file system would block that thread. A bad file is reported only at the next
connection, which on a node is the next scrape or probe.

## Checking new files

Changed files must pass a handshake in memory against their own `ca.crt`, so the library makes the checks that a peer would, and there is no second validator. At start-up there are no former files to keep, so it is skipped.

- A rejection was at first remembered until the files changed. A tester renewed a certificate from an authority whose clock was 20 s ahead: it was never loaded, and the node later served an expired one.
  Rejected files are now checked again, at most once a second.
- Netty's PEM reader skips a truncated last certificate. A half-appended `ca.crt` would pass and lack an authority, so the JDK parses that file.
- With an empty list of authorities Netty trusts the JVM's defaults, so an empty file is refused.
- Every authority had the subject `CN=phasegate-ca`. OpenSSL selects an issuer by name, and the chart's readiness probe is curl, so each new authority gets its own name.

Open connections are not verified again. Closing them at the last step would make every leader and session reconnect at once.
