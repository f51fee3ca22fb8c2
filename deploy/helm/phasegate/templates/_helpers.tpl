{{/* The templates with a `kind` take a dict of `root` and `kind`. */}}

{{- define "phasegate.labels" -}}
{app.kubernetes.io/name: phasegate, app.kubernetes.io/instance: {{ quote .root.Release.Name }}
{{- with .kind }}, app.kubernetes.io/component: {{ . }}{{ end }}}
{{- end }}

{{- define "phasegate.domain" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "phasegate.hookNamespaces" -}}
{{ .Values.hook.namespaces | default (list .Release.Namespace) | toJson }}
{{- end }}

{{- define "phasegate.claimSpec" -}}
accessModes: [ReadWriteOnce]
resources: {requests: {storage: {{ quote (get .root.Values .kind).storage }}}}
{{- with .root.Values.storageClassName }}
storageClassName: {{ quote . }}
{{- end }}
{{- end }}

{{/* Ends with the list of volumes, so that a caller can append one. */}}
{{- define "phasegate.podSettings" -}}
enableServiceLinks: false
imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
affinity:
  podAntiAffinity:
    preferredDuringSchedulingIgnoredDuringExecution:
      {{- range list "kubernetes.io/hostname" "topology.kubernetes.io/zone" }}
      - weight: 100
        podAffinityTerm:
          topologyKey: {{ . }}
          labelSelector:
            matchLabels: {{ include "phasegate.labels" $ }}
      {{- end }}
volumes:
  - {name: tmp, emptyDir: {}}
  - {name: config, configMap: {name: {{ quote .root.Release.Name }}}}
  - name: tls
    secret:
      secretName: {{ quote .root.Values.tlsSecret }}
      items:
        - {key: ca.crt, path: ca.crt}
        - {key: {{ .kind }}.crt, path: {{ .kind }}.crt}
        - {key: {{ .kind }}.key, path: {{ .kind }}.key}
{{- end }}

{{- define "phasegate.containerSettings" -}}
image: {{ quote .root.Values.image }}
resources: {{ toJson (get .root.Values .kind | default (dict "resources" dict)).resources }}
{{- with .root.Values.environmentSecret }}
envFrom:
  - secretRef: {name: {{ quote . }}}
{{- end }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: tmp, mountPath: /tmp}
  - {name: config, mountPath: /etc/phasegate/config}
  - {name: tls, mountPath: /etc/phasegate/tls}
  - {name: data, mountPath: /var/lib/phasegate}
{{- end }}

{{- define "phasegate.clusterFile" -}}
{{- $file := dict "name" .Release.Name "dataDirectory" "/var/lib/phasegate" "tlsDirectory" "/etc/phasegate/tls" }}
{{- range $kind := list "coordinator" "table" "queue" "cache" }}
  {{- $values := get $.Values $kind }}
  {{- $nodes := list }}
  {{- range $index := until (int (add $values.nodeCount ($values.addedNodeCount | default 0))) }}
    {{- $id := printf "%s-%s-%d" $.Release.Name $kind $index }}
    {{- $address := printf "%s.%s:%d" $id (include "phasegate.domain" $) (int $.Values.port) }}
    {{- $nodes = append $nodes (dict "id" $id "address" $address "httpPort" $.Values.httpPort) }}
  {{- end }}
  {{- if or $nodes $values.settings }}
    {{- $_ := set $file $kind (set (deepCopy $values.settings) "nodes" (slice $nodes 0 (int $values.nodeCount) | default list)) }}
  {{- end }}
  {{- $shardsPerNode := get (dict "table" 10 "queue" 5) $kind }}
  {{- if and $nodes $shardsPerNode (not $values.settings.shards) }}
    {{- $_ := set (get $file $kind) "shards" (mul $shardsPerNode $values.nodeCount) }}
  {{- end }}
  {{- if $values.addedNodeCount }}
    {{- $_ := set (get $file $kind) "addedNodes" (slice $nodes (int $values.nodeCount)) }}
  {{- end }}
{{- end }}
{{- if .Values.hook.enabled }}
  {{- $_ := set $file.coordinator "hookKubernetes" (dict
    "apiServer" .Values.hook.apiServer
    "credentialsDirectory" "/var/run/secrets/kubernetes.io/serviceaccount"
    "namespaces" (include "phasegate.hookNamespaces" . | fromJsonArray)) }}
{{- end }}
{{- toYaml $file }}
{{- end }}

{{/* Omits the added nodes, so that a store grows with no restart of a pod. */}}
{{- define "phasegate.configChecksum" -}}
{{- $file := include "phasegate.clusterFile" . | fromYaml }}
{{- range $kind := list "table" "queue" "cache" }}
  {{- with get $file $kind }}{{ $_ := unset . "addedNodes" }}{{ end }}
{{- end }}
{{- toYaml $file | sha256sum }}
{{- end }}
