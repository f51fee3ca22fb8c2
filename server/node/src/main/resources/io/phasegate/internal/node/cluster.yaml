# Three nodes of each kind on this machine. docs/reference/configuration.md lists every setting.
name: local
dataDirectory: .phasegate
# Required if an address is not loopback:
# tlsDirectory: tls

coordinator:
  nodes:
    - {id: coordinator-1, address: "127.0.0.1:7101", httpPort: 8101}
    - {id: coordinator-2, address: "127.0.0.1:7102", httpPort: 8102}
    - {id: coordinator-3, address: "127.0.0.1:7103", httpPort: 8103}

# Shard counts are fixed. These let three nodes grow to fifteen (docs/reference/placement.md).
table:
  shards: 30
  nodes:
    - {id: table-1, address: "127.0.0.1:7201", httpPort: 8201}
    - {id: table-2, address: "127.0.0.1:7202", httpPort: 8202}
    - {id: table-3, address: "127.0.0.1:7203", httpPort: 8203}

queue:
  shards: 15
  nodes:
    - {id: queue-1, address: "127.0.0.1:7301", httpPort: 8301}
    - {id: queue-2, address: "127.0.0.1:7302", httpPort: 8302}
    - {id: queue-3, address: "127.0.0.1:7303", httpPort: 8303}

cache:
  nodes:
    - {id: cache-1, address: "127.0.0.1:7401", httpPort: 8401}
    - {id: cache-2, address: "127.0.0.1:7402", httpPort: 8402}
    - {id: cache-3, address: "127.0.0.1:7403", httpPort: 8403}
