# An application in the namespace of the Helm release `phasegate`.
apiVersion: apps/v1
kind: Deployment
metadata: {name: web}
spec:
  replicas: 3
  selector:
    matchLabels: {app: web}
  template:
    metadata:
      labels: {app: web}
    spec:
      containers:
        - name: web
          image: web:2
          env:
            - {name: POD_NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_UID, valueFrom: {fieldRef: {fieldPath: metadata.uid}}}
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            # The Spring Boot starter reads these two. Other applications pass them to the builder.
            - {name: PHASEGATE_INSTANCE, value: $(POD_NAMESPACE)/$(POD_NAME)/$(POD_UID)/$(NODE_NAME)}
            - {name: PHASEGATE_CLUSTERFILE, value: /etc/phasegate/config/cluster.yaml}
          volumeMounts:
            - {name: config, mountPath: /etc/phasegate/config}
            - {name: tls, mountPath: /etc/phasegate/tls}
      volumes:
        - {name: config, configMap: {name: phasegate}}
        - name: tls
          secret:
            secretName: phasegate-tls
            items:
              - {key: ca.crt, path: ca.crt}
              - {key: application.crt, path: application.crt}
              - {key: application.key, path: application.key}
