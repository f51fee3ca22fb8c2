# Three nodes of each kind for the marketplace example. Other scenarios extend this file.
releaseDirectory: ../../examples/marketplace/target/releases

variables:
  formats: [listing, login, order]
  bulkThreads: 4

topology:
  coordinator: {nodes: 3}
  table: {nodes: 3, shards: 12, jvmOptions: [-Xmx2g]}
  queue: {nodes: 3, shards: 6, jvmOptions: [-Xmx2g]}
  cache: {nodes: 3, jvmOptions: [-Xmx2g]}
