# The validator's two disks, and a pod through which files are copied onto the first. docs/operate/installing.md says how.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: tallyrun
spec:
  # One pod at a time, because a key that runs in two places signs different things.
  accessModes: [ReadWriteOncePod]
  resources:
    requests:
      storage: 500Gi
---
# The proofs of epochs that belong with the key, since a pod cannot write to a secret. Never roll this
# volume back together with the other: it is what tells the validator that its data is old.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: tallyrun-key-epochs
spec:
  accessModes: [ReadWriteOncePod]
  resources:
    requests:
      storage: 1Gi
---
apiVersion: v1
kind: Pod
metadata:
  name: tallyrun-files
spec:
  automountServiceAccountToken: false
  terminationGracePeriodSeconds: 0
  securityContext:
    runAsNonRoot: true
    runAsUser: 65532
    runAsGroup: 65532
    fsGroup: 65532
    seccompProfile: { type: RuntimeDefault }
  containers:
    # `kubectl cp` needs tar, which the validator's image does not have.
    - name: files
      image: busybox:1.37
      command: [sleep, "86400"]
      securityContext:
        allowPrivilegeEscalation: false
        capabilities: { drop: [ALL] }
      volumeMounts:
        - { name: state, mountPath: /var/lib/tallyrun }
  volumes:
    - name: state
      persistentVolumeClaim: { claimName: tallyrun }
