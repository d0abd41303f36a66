# `tallyrun init`, once, before the network's first start. It must never be an init container: after
# a lost disk it would declare that this validator has never voted.
apiVersion: v1
kind: Pod
metadata:
  name: tallyrun-first-start
  # It asks the peers whether the network has started, so they must be able to reach it.
  labels: { app.kubernetes.io/name: tallyrun }
spec:
  restartPolicy: Never
  automountServiceAccountToken: false
  securityContext:
    runAsNonRoot: true
    runAsUser: 65532
    runAsGroup: 65532
    fsGroup: 65532
    seccompProfile: { type: RuntimeDefault }
  containers:
    - name: tallyrun
      image: tallyrun:0.5.0
      args: [init]
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: { drop: [ALL] }
      volumeMounts:
        - { name: config, mountPath: /etc/tallyrun, readOnly: true }
        - { name: state, mountPath: /var/lib/tallyrun }
  volumes:
    - name: config
      projected:
        defaultMode: 0440
        sources:
          - secret: { name: tallyrun }
          - configMap: { name: tallyrun }
    - name: state
      persistentVolumeClaim: { claimName: tallyrun }
