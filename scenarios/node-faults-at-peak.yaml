# The longest request under the marketplace's traffic. The report's phase BASELINE covers the pause and
# the resumption of pausedNodes, and ROLLOUT the kill of killedNodes.
extends: [marketplace.yaml]

variables:
  pausedNodes: [table-1, queue-1, cache-1]
  killedNodes: [table-2, queue-2, cache-2]

data:
  records: {listings: 1000000, logins: 200000, orders: 100000}

timeline:
  - load: {release: v1, threads: $bulkThreads}
  - deploy: {release: v1}
  - sleep: 8s
  - stage: baseline
  - sleep: 1s
  - pause: $pausedNodes
  - sleep: 5s
  - resume: previous
  - sleep: 12s
  - stage: change
  - sleep: 1s
  - kill: $killedNodes
  - sleep: 10s
  - stage: verification
  - stop: applications
