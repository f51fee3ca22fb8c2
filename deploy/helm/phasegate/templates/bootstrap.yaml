{{- /* An init container would also initialize the empty volume that replaces a lost one. */}}
{{- if .Values.bootstrap }}
{{- if .Release.IsUpgrade }}
{{- fail "bootstrap=true is only for `helm install` of a new cluster; pass --set bootstrap=false" }}
{{- end }}
{{- range $kind := list "coordinator" "table" "queue" }}
{{- $context := dict "root" $ "kind" $kind }}
{{- range $index := until (int (get $.Values $kind).nodeCount) }}
{{- $id := printf "%s-%s-%d" $.Release.Name $kind $index }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  # The StatefulSet uses the claim with this name.
  name: data-{{ $id }}
  labels: {{ include "phasegate.labels" $context }}
  annotations: {helm.sh/resource-policy: keep}
spec:
  {{- include "phasegate.claimSpec" $context | nindent 2 }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: init-{{ $id }}
  labels: {{ include "phasegate.labels" $context }}
spec:
  template:
    metadata:
      labels: {{ include "phasegate.labels" $context }}
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      # `cluster init` initializes the nodes whose address is local.
      hostAliases:
        - {ip: 127.0.0.1, hostnames: [{{ $id }}.{{ include "phasegate.domain" $ }}]}
      containers:
        - name: init
          args: [cluster, init]
          {{- include "phasegate.containerSettings" $context | nindent 10 }}
      {{- include "phasegate.podSettings" $context | nindent 6 }}
        - {name: data, persistentVolumeClaim: {claimName: data-{{ $id }}}}
{{- end }}
{{- end }}
{{- end }}
