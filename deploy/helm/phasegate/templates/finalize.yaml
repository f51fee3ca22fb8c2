{{- /* A boolean would stay in the values, and finalize the next upgrade too early. */}}
{{- if and (eq .Values.finalizeImage .Values.image) (not .Values.bootstrap) }}
{{- $context := dict "root" $ "kind" "operator" }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-finalize
  labels: {{ include "phasegate.labels" $context }}
  annotations:
    helm.sh/hook: post-upgrade
    helm.sh/hook-delete-policy: before-hook-creation
spec:
  backoffLimit: 0
  template:
    metadata:
      labels: {{ include "phasegate.labels" $context }}
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      containers:
        - name: finalize
          # The timeout is below Helm's default of 5 minutes.
          args: [upgrade, finalize, --timeout, 4m]
          {{- include "phasegate.containerSettings" $context | nindent 10 }}
      {{- include "phasegate.podSettings" $context | nindent 6 }}
        - {name: data, emptyDir: {}}
{{- end }}
