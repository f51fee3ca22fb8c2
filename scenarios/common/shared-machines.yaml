# The marketplace on machines with 4 or 8 cores and 4 GiB for each, which run many processes. A file in
# hosts/ sets the sizes, and the .machines file of the same name lists the machines.
extends: [one-core-machines.yaml]

variables:
  bulkThreads: 8
  bulkOptions: [-XX:+UseParallelGC, -Xmx2500m, -Xmn1500m]
  killedInstances: [relay-1, web-1, worker-2, converter-2]
  # A fixed rate bounds the run's duration, so it does not show the p99 limit. [] keeps the adaptive budget.
  throttling:
    - throttle: {formats: $formats, unthrottled: true, recordsPerSecond: $convertedRowsPerSecond}
  budgetTrace: -Dorg.slf4j.simpleLogger.log.io.phasegate.internal.coordinator.backfill.BudgetTrace=debug
  failover:
    - kill: coordinator-1 # The preferred leader.
    - restart: {targets: previous}

topology:
  # The default interval is divided by the core count, and many processes then saturate a machine.
  batchInterval: 20ms
  coordinator: {jvmOptions: [-XX:+UseParallelGC, -Xmx2g, -Xmn512m, $budgetTrace]}
  table: {jvmOptions: [-XX:+UseParallelGC, -Xmx2g, -Xmn256m]}
  queue: {jvmOptions: [-Xmx1500m, -Xmn256m]}
  cache: {jvmOptions: [-Xmx2800m, -Xmn64m]}
  relay: {jvmOptions: [-Xmx1g, -Xmn256m, -XX:ActiveProcessorCount=2]}
