# P3608, P3609, P3616, P3618: the chart assumes a plain, healthy Kubernetes

- **Status.** Open
- **Found by** a tester who tried other projects' reports, against a real API server, with 0.3.0's chart.
- **Symptom.**
  - P3608: for a lost machine, the guide's `kubectl delete pod` hangs, and no new pod comes.
  - P3609: under a ResourceQuota, `helm install` succeeds and no pod is made.
  - P3616: once `storage.size` is raised, `helm upgrade` fails.
  - P3618: on a dual-stack cluster, an IPv6 gateway gets an IPv4 Service.
  - By reading, every API gets a public load balancer, and no value limits its sources.
- **Cause.** Only a kubelet confirms a deletion. The init container has no `resources`. A claim template cannot be changed. `services.yaml` has no `ipFamilies`.
- **Proposed fix.** Have the guide delete the Node, and grow the claims themselves. Give the init container resources, and each Service its address's family and source ranges.
- **Test.** None shows these yet.
