# As overload.yaml, but the excess is cache writes. One machine's clients cannot saturate a cache
# node, so the cache nodes run without the JIT compiler and with one I/O thread.
extends: [overload.yaml]

variables:
  excessWritesPerSecond: 40000

topology:
  cache: {jvmOptions: [-Xint, -XX:ActiveProcessorCount=1]}

data:
  records: {listings: 5000}

fleet:
  excess:
    traffic:
      - {dataset: logins, operation: cache_write, ratePerSecond: $excessWritesPerSecond}
