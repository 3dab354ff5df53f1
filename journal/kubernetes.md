# Running on Kubernetes

An orchestrator restarts nodes without asking anyone. The chart must keep it from taking down more than the cluster can lose, and must not undo what a stolen machine is limited to.

## One set, or one for each node

| option | a rolling restart | zones | keys |
|---|---|---|---|
| One StatefulSet of all nodes | built in, one pod at a time | A spread constraint keeps the counts even, but `cluster.yaml` names each node's zone, and nothing ties an ordinal to one. It would need a storage class for each zone | One pod template names one secret, so every machine is sent every node's keys |
| One for each zone | Three sets roll at once, and a set never asks the disruption budget | right | Each machine gets its zone's keys |
| **One for each node, with `OnDelete`** | By eviction, which asks the budget. It is the path that draining a machine takes too | right | Only its own |

The third costs a loop of four lines at an upgrade. None of the others was built.

The budget is `minAvailable`, as a number. Readiness is `/readyz`, so the next eviction waits until the last node has caught up. Liveness is `/healthz`, and tolerates two minutes of silence: a node that a storm has slowed is passed over by the others, and restarting it would only add an election.

## The first data

`prearm init` writes a data folder for each founder. Putting it in the secret, and copying it to any empty volume, would be simpler than `kubectl exec`. But five lost volumes would then found the cluster again, empty and without a word. So it is copied once, by hand, while the pod waits for its identity.

## The test

The real API server, scheduler, and controllers of sets, budgets and volumes run on loopback, with six machines that exist only as objects. A stand-in for the kubelet runs each pod's arguments as a real node. The guide's own commands then found a cluster, arm 1,200 homes and upgrade it, in about 30 s.
With the budget one lower, the test failed as it should: two of the five pods were evicted while another was not ready.

A real kubelet was not tried, since it takes over its machine's control groups and firewall. So the image has never run in a pod, and nothing has checked `fsGroup`, a load balancer that mixes UDP and TCP, or names for the mesh.
