# A lossy change of nested records that ordinary puts, deletes and enqueues have written, with a full cache.
extends: [marketplace.yaml]

variables:
  oldRelease: v2
  changeRelease: {name: v2-v3, parameters: {logins: v3}}
  newRelease: {name: v3, parameters: {logins: v3}}
  newVersion: 3
  preparation:
    - expectEvictionAfter: 15s
    - load: {release: $oldRelease, threads: $bulkThreads, individualWrites: true, jvmOptions: $bulkOptions}

topology:
  cache: {jvmOptions: [-Xmx2g], options: {maxMebibytes: 256}}

data:
  records: {listings: 7500000, logins: 1250000, orders: 1250000}

expectedMaximums:
  evictedEntryMissRatio: 0.05 # As in slow-machines.yaml, whose cache has the same size.
