apiVersion: v2
name: phasegate
description: The Phasegate coordinator and its built-in table, queue and cache
version: 0.5.0
appVersion: 0.5.0
# From 1.27 on, a kubelet reports the final phase of a pod before the pod is deleted.
kubeVersion: ">=1.27.0-0"
