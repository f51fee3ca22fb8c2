# Only for `helm install` of a new cluster: initializes the volumes, and starts no node.
bootstrap: false

# Built from deploy/Containerfile.
image: phasegate:0.2.0
imagePullSecrets: []
# The Secret with the files that `phasegate cluster init` writes to tlsDirectory.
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

# Each `settings` is copied to that section of the cluster file (docs/configuration.md).
# A store with nodeCount 0 is absent, unless its settings name an adapter.
# The node counts are fixed after the installation.
coordinator:
  nodeCount: 3
  storage: 16Gi
  resources: {requests: {cpu: "4", memory: 4Gi}, limits: {memory: 4Gi}}
  settings: {}
table:
  nodeCount: 3
  storage: 64Gi
  resources: {requests: {cpu: "2", memory: 4Gi}, limits: {memory: 4Gi}}
  settings: {}
queue:
  nodeCount: 3
  storage: 32Gi
  resources: {requests: {cpu: "1", memory: 4Gi}, limits: {memory: 4Gi}}
  settings: {}
cache:
  nodeCount: 3
  storage: 1Gi
  resources: {requests: {cpu: "1", memory: 4Gi}, limits: {memory: 4Gi}}
  settings: {}
