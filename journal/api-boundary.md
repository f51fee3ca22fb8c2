# The API and its boundary

## Problem

An application's class path had 129 handwritten public types, of which the docs showed about 25. `Table` had a public
constructor that took four internal types, and the client depended on the module of the relay node. A `put` had a loop for
conflicts around a loop for fence refusals, each with its own limits.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The form of `Table`, `Queue` and the other handles | Abstract classes in `api` | Interfaces. A call site is `invokevirtual` or `invokeinterface`, so every jar that was compiled earlier would fail with `IncompatibleClassChangeError`. `apply` and the harness load such jars |
| Package names | Every name in the docs stays, so the API spans `io.phasegate.client`, `.core` and `.rpc` | One package `io.phasegate`: it breaks every program, and gains them nothing |
| The converter engine, and the Netty transport | Package-private, beside the public classes that use them | Moving them to `internal`, which would make most of their members public |
| Members that another package needs, such as `Format.encode` | `@Internal` | An accessor class for each, with a second copy of each signature |
| Enforcement | A list of JVM signatures in the repository | japicmp and Revapi need the previous jar, which a clone lacks. `module-info` has no effect on a class path |
| Generated messages | Those of the stores keep their package, because the SPI takes them. The coordinator's and the relays' are internal | Relocating Protobuf: `Codec` and the SPI expose its types. The code is generated by 3.25, and runs on 3.25 and 4 |
| Retries of a write | One loop in `OperationRunner`, with all limits in `RetryPolicy` | Also merging the driver's search for the leader. It resends the same request ID, whereas the runner encodes a new request, which is safe only after a certain refusal |

`api` depends on `spi`, because `ConsumerOptions` and `SqlTable` check their arguments with the stores' rules.
`PhasegateException` is in `internal/protocol`, below both.

The client's cluster tests stay in `testing/simulator`: their fixture contains the client, so Maven would see a cycle. The node's
tests stay in `cli`, because they drive it with commands.

## Results

- 61 handwritten public types remain outside `io.phasegate.internal` on that class path, including the SPI and the new SQL types.
- The simulator's trace hash of seeds 0 to 59 is the same before and after the move.

## Wrong guesses

- A test that no Netty jar is on the client's class path failed. The reactor resolves the transport's original POM, and only the
  published one omits Netty. The test now reads the published POM.
- Slow builds seemed to come from machine load alone. Maven also ran with a code cache of 48 MiB, which Error Prone filled, so the JVM
  stopped compiling.
