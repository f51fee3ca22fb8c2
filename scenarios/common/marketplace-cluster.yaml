# Three nodes of each kind for the marketplace example. Other scenarios extend this file.
releaseDirectory: ../../examples/marketplace/target/releases

variables:
  formats: [listing, login, order]
  bulkThreads: 4

topology:
  coordinator: {nodes: 3}
  table: {nodes: 3, shards: 12}
  queue: {nodes: 3, shards: 6}
  cache: {nodes: 3}
