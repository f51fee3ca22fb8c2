# A deployment gate for the application's own chart. Helm and Argo CD run it before they change the
# Deployment, and stop if `phasegate apply` refuses the build.
apiVersion: batch/v1
kind: Job
metadata:
  name: web-gate
  annotations:
    helm.sh/hook: pre-install,pre-upgrade,pre-rollback
    helm.sh/hook-delete-policy: before-hook-creation
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      initContainers:
        - name: copy-build
          image: web:2
          command: [cp, /app/web.jar, /build/web.jar]
          volumeMounts:
            - {name: build, mountPath: /build}
      containers:
        - name: gate
          image: phasegate:0.5.0
          # The timeout is below Helm's default of 5 minutes.
          args: [apply, /build/web.jar, --service, web, --build, web-2, --timeout, 4m]
          volumeMounts:
            - {name: build, mountPath: /build}
            - {name: config, mountPath: /etc/phasegate/config}
            - {name: tls, mountPath: /etc/phasegate/tls}
      volumes:
        - {name: build, emptyDir: {}}
        - {name: config, configMap: {name: phasegate}}
        - name: tls
          secret:
            secretName: phasegate-tls
            items:
              - {key: ca.crt, path: ca.crt}
              - {key: operator.crt, path: operator.crt}
              - {key: operator.key, path: operator.key}
