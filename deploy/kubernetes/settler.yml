# The settler. docs/operate/services.md says what comes before it.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: tallyrun-settler
spec:
  # Nothing settles while none runs.
  replicas: 2
  selector:
    matchLabels: { app.kubernetes.io/name: tallyrun-settler }
  template:
    metadata:
      labels: { app.kubernetes.io/name: tallyrun-settler }
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: settler
          image: tallyrun:0.5.0
          args: [settler]
          env:
            - { name: TALLYRUN_LISTEN, value: "0.0.0.0:8650" }
            - { name: TALLYRUN_NETWORK, value: /etc/tallyrun-services }
            - { name: TALLYRUN_CA, value: /etc/tallyrun-services/authorities.pem }
            - { name: TALLYRUN_KEY, value: /etc/tallyrun-services/settler.key }
            - { name: XDG_STATE_HOME, value: /state }
          ports:
            - { name: metrics, containerPort: 8650 }
          # There is no liveness probe, since it waits out an absent network by itself.
          readinessProbe:
            httpGet: { path: /health, port: metrics }
          resources:
            requests: { cpu: "1", memory: 1Gi }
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
              - secret: { name: tallyrun-settler }
              - configMap: { name: tallyrun-network }
        - name: state
          emptyDir: {}
