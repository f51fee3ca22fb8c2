# Only for `helm install` of a new cluster: initializes the volumes, and starts no node.
bootstrap: false

# Built from deploy/Containerfile.
image: phasegate:0.5.0
# If equal to `image`, `helm upgrade` runs `phasegate upgrade finalize`, after which no earlier image starts.
finalizeImage: ""
imagePullSecrets: []
# The Secret with the files of `phasegate cluster create-certificates`. Running pods reload them.
tlsSecret: phasegate-tls
# A Secret whose keys become environment variables, for ${env:NAME} in an adapter's options.
environmentSecret: ""
clusterDomain: cluster.local
# Empty for the default class.
storageClassName: ""
javaOptions: -XX:MaxRAMPercentage=50 -Dsun.net.inetaddr.ttl=5
port: 7001
httpPort: 7101

hook:
  enabled: true
  apiServer: https://kubernetes.default.svc
  # The namespaces of the applications. Empty for that of the release.
  namespaces: []

# Each `settings` is copied to that section of the cluster file (docs/reference/configuration.md).
# A store with nodeCount 0 is absent, unless its settings name an adapter.
# The node counts are fixed after the installation. A store grows by its addedNodeCount (docs/reference/kubernetes.md).
# So is settings.shards. Its default of 10 for each table node and 5 for each queue node allows a fivefold growth.
coordinator:
  nodeCount: 3
  storage: 16Gi
  resources: {requests: {cpu: "4", memory: 4Gi}, limits: {memory: 4Gi}}
  settings: {}
table:
  nodeCount: 3
  addedNodeCount: 0
  storage: 64Gi
  resources: {requests: {cpu: "2", memory: 4Gi}, limits: {memory: 4Gi}}
  settings: {}
queue:
  nodeCount: 3
  addedNodeCount: 0
  storage: 32Gi
  resources: {requests: {cpu: "1", memory: 4Gi}, limits: {memory: 4Gi}}
  settings: {}
cache:
  nodeCount: 3
  addedNodeCount: 0
  storage: 1Gi
  resources: {requests: {cpu: "1", memory: 4Gi}, limits: {memory: 4Gi}}
  settings: {}
