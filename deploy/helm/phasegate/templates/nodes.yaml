{{- if not (regexMatch "^[a-z][a-z0-9-]{0,39}$" .Release.Name) }}
{{- fail (printf "release name=%s must start with a letter, and have no dot and at most 40 characters" .Release.Name) }}
{{- end }}
{{- if not .Values.bootstrap }}
apiVersion: v1
kind: Service
metadata:
  name: {{ quote .Release.Name }}
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  selector: {{ include "phasegate.labels" (dict "root" $) }}
  ports:
    - {name: rpc, port: {{ .Values.port }}}
    - {name: https, port: {{ .Values.httpPort }}}
{{- range $kind := list "coordinator" "table" "queue" "cache" }}
{{- $context := dict "root" $ "kind" $kind }}
{{- with (get $.Values $kind).nodeCount | int }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $kind }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ include "phasegate.labels" $context }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $kind }}
spec:
  serviceName: {{ quote $.Release.Name }}
  replicas: {{ add . ((get $.Values $kind).addedNodeCount | default 0) }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ include "phasegate.labels" $context }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        {{- include "phasegate.claimSpec" $context | nindent 8 }}
  template:
    metadata:
      labels: {{ include "phasegate.labels" $context }}
      annotations:
        checksum/config: {{ include "phasegate.configChecksum" $ | quote }}
    spec:
      {{- if and $.Values.hook.enabled (eq $kind "coordinator") }}
      serviceAccountName: {{ $.Release.Name }}-coordinator
      {{- else }}
      automountServiceAccountToken: false
      {{- end }}
      containers:
        - name: node
          args: [node, $(POD_NAME)]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: PHASEGATE_JAVA_OPTIONS, value: {{ quote $.Values.javaOptions }}}
          ports:
            - {name: rpc, containerPort: {{ $.Values.port }}}
            - {name: https, containerPort: {{ $.Values.httpPort }}}
          readinessProbe:
            periodSeconds: 5
            timeoutSeconds: 5
            # The disruption budget must not count a node that has begun to copy its data.
            failureThreshold: 1
            exec:
              command:
                - sh
                - -c
                - >-
                  curl --silent --show-error --fail-with-body --max-time 4 --noproxy '*'
                  --cacert /etc/phasegate/tls/ca.crt
                  --cert /etc/phasegate/tls/{{ $kind }}.crt --key /etc/phasegate/tls/{{ $kind }}.key
                  --connect-to localhost::$POD_NAME.{{ include "phasegate.domain" $ }}:
                  https://localhost:{{ $.Values.httpPort }}/ready
          {{- include "phasegate.containerSettings" $context | nindent 10 }}
      {{- include "phasegate.podSettings" $context | nindent 6 }}
{{- end }}
{{- end }}
{{- end }}
