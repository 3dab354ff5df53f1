# K3013, K3014: FCR-N is handed over late, or not at all

- **Status.** Open
- **Found by** the first tests of FCR-N under faults.
- **Symptom.** K3014: cut a region off that sells FCR-N. From the end of its homes' leases until other homes next check in, the fleet held 74%. K3013: stop a shard's majority. Its homes stop within two minutes, and nobody takes its FCR-N, unless the cluster has seven nodes and that shard also has a share for dips. Both shortfalls are reported.
- **Cause.** FCR-N's leases are not staggered, and homes are not recalled for it. Its room lapses only with a share for dips.
- **Proposed fix.** Stagger the leases, recall homes, and let that room lapse by itself.
- **Test.** None shows these yet.
