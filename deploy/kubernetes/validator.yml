# One validator. docs/operate/installing.md says what comes before it.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tallyrun
spec:
  # Never more, because a key that runs in two places signs different things.
  replicas: 1
  serviceName: tallyrun
  # Otherwise a pod that is not ready, such as one that needs an upgrade, would never be replaced.
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app.kubernetes.io/name: tallyrun }
  template:
    metadata:
      labels: { app.kubernetes.io/name: tallyrun }
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: tallyrun
          image: tallyrun:0.5.0
          args: [node]
          ports:
            - { name: peers, containerPort: 7640, protocol: UDP }
            - { name: epochs, containerPort: 7640, protocol: TCP }
            - { name: api, containerPort: 8640 }
          # There is no liveness probe. Most reasons for ill health are the network's, and a restart
          # only adds to them. Without `api.tls`, take the scheme out.
          readinessProbe:
            httpGet: { path: /v1/health, port: api, scheme: HTTPS }
            periodSeconds: 2
          # No limit on CPU: a validator that is throttled misses its turns.
          resources:
            requests: { cpu: "4", memory: 8Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/tallyrun, readOnly: true }
            - { name: state, mountPath: /var/lib/tallyrun }
            - { name: key-epochs, mountPath: /var/lib/tallyrun-key-epochs }
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - secret: { name: tallyrun }
              - configMap: { name: tallyrun }
        - name: state
          persistentVolumeClaim: { claimName: tallyrun }
        - name: key-epochs
          persistentVolumeClaim: { claimName: tallyrun-key-epochs }
