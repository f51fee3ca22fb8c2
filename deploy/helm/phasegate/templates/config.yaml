apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ quote .Release.Name }}
data:
  cluster.yaml: |
    {{- include "phasegate.clusterFile" . | nindent 4 }}
