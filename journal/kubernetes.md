# Kubernetes: proof of termination, and bootstrap

An eviction for a running pod lets a change advance during a partition, so the hook needs proof that the processes have ended.
No real cluster was available. The behaviour of Kubernetes below is assumed, and the mock API server encodes those assumptions.

## What counts as proof

| Option | Result |
|---|---|
| Status 404, or another UID under the name | Rejected. A force deletion and the pod garbage collector remove the object without the kubelet. |
| The same, if the node is Ready after a delay | Rejected. It depends on a timeout, and a container runtime can fail to stop a container. |
| Phase `Failed` | Rejected. The control plane sets it for the pods of a lost node. |
| A final phase, and a finish time for each container | Chosen. `ContainerStatusUnknown` does not count. |
| A missing Node object | Rejected. `kubectl delete node` stops nothing. |
| Another boot ID on the node | Rejected. A sandboxed pod has its own boot ID. |
| The out-of-service taint, and `Ready=Unknown` | Chosen. It is an operator's statement, like `evict`. |

Polling alone would miss an ordinary deletion, because the object disappears just after the kubelet's last report. A finalizer would
keep the object, but needs write access and blocks every deletion while the coordinator is down. So each replica watches the pods.
The cost: a missed event, or a cloud machine that disappears without the taint, needs `phasegate evict`.

The hook uses the JDK's HTTPS client, because three kinds of GET request do not justify a Kubernetes client on every node.

## Bootstrap

`cluster init` in an init container would also initialize a volume that replaces a lost one, and that node would vote with an empty
log. A Helm pre-install hook has the same defect under tools that run it at every synchronization. So `bootstrap=true` renders Jobs and no
StatefulSet: a cluster cannot serve while the value is set.

The nodes have no liveness probe, because a restart of a slow node costs more than waiting for it.
