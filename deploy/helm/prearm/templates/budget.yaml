# A pod is ready once its replicas have caught up. So an eviction waits until all the other nodes have,
# which leaves room for one more to fail meanwhile.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: prearm
spec:
  # A number, so that a pod which has gone and is not yet made again still counts against the budget.
  minAvailable: {{ sub (len .Values.nodes) 1 }}
  selector:
    matchLabels:
      app.kubernetes.io/name: prearm
