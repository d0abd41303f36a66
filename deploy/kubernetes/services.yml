# The address that the other validators know.
apiVersion: v1
kind: Service
metadata:
  name: tallyrun-peers
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  # A validator becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: tallyrun }
  ports:
    - { name: peers, port: 7640, protocol: UDP }
    - { name: epochs, port: 7640, protocol: TCP }
---
# The API, inside the cluster. Read "Opening the API to others" in docs/operate/operating.md before exposing it.
apiVersion: v1
kind: Service
metadata:
  name: tallyrun
spec:
  # The console, the status and the metrics matter most when the validator is not healthy, and
  # clients fail over by themselves.
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: tallyrun }
  ports:
    - { name: api, port: 8640 }
