# The marketplace on machines with one core and 4 GiB. A machine has one store node, or one
# converter, or two web processes and five workers. Files that extend this one set the sizes.
extends: [marketplace-cluster.yaml]

variables:
  bulkOptions: [-Xmx1500m, -Xmn512m]

jvmOptions: [-XX:+UseSerialGC, -Xshare:auto]

topology:
  network: hosts
  coordinator: {jvmOptions: [-Xmx2g, -Xms2g, -Xmn256m]}
  table: {jvmOptions: [-Xmx1500m, -Xms1500m, -Xmn256m]}
  queue: {jvmOptions: [-Xmx1500m, -Xms1500m, -Xmn256m]}
  cache: {jvmOptions: [-Xmx2800m, -Xms2800m, -Xmn64m]}

fleet:
  web:
    warmup: 20s
    jvmOptions: [-Xmx256m, -Xms128m, -Xmn48m, -XX:TieredStopAtLevel=1]
    traffic:
      - {dataset: logins, operation: cache_write, ratePerSecond: $cacheWritesPerSecond}
      - {dataset: logins, operation: cache_read, ratePerSecond: $readsPerSecond}
      - {dataset: listings, operation: cached_read, ratePerSecond: $readsPerSecond}
      - {dataset: listings, operation: table_write, ratePerSecond: $tableWritesPerSecond}
      - {dataset: orders, operation: enqueue, ratePerSecond: $messagesPerSecond}
  worker:
    sessionsPerProcess: 2
    sendingSessionsPerProcess: 1
    churnPerSecond: $churnPerSecond
    jvmOptions: [-Xmx128m, -Xmn16m, -XX:TieredStopAtLevel=1]
    traffic:
      - {dataset: orders, operation: consume, ratePerSecond: $messagesPerSecond}
  converter:
    backfillThreadsPerProcess: 2
    jvmOptions: $bulkOptions
