# The export. docs/operate/services.md says what comes before it.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: tallyrun-export
spec:
  # A second one would stand by.
  replicas: 1
  selector:
    matchLabels: { app.kubernetes.io/name: tallyrun-export }
  template:
    metadata:
      labels: { app.kubernetes.io/name: tallyrun-export }
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: export
          image: tallyrun:0.5.0
          args: [export]
          env:
            - { name: TALLYRUN_LISTEN, value: "0.0.0.0:8650" }
            - { name: TALLYRUN_NETWORK, value: /etc/tallyrun-services }
            - { name: TALLYRUN_CA, value: /etc/tallyrun-services/authorities.pem }
            - { name: TALLYRUN_READER, value: /etc/tallyrun-services/export.key }
            - { name: XDG_STATE_HOME, value: /state }
            - name: TALLYRUN_POSTGRES
              valueFrom:
                secretKeyRef: { name: tallyrun-export, key: postgres }
          ports:
            - { name: metrics, containerPort: 8650 }
          # There is no liveness probe, since it waits out an absent network by itself.
          readinessProbe:
            httpGet: { path: /health, port: metrics }
          resources:
            requests: { cpu: "2", memory: 1Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/tallyrun-services, readOnly: true }
            - { name: state, mountPath: /state }
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - secret: { name: tallyrun-export }
              - configMap: { name: tallyrun-network }
        - name: state
          emptyDir: {}
