# O1151: nothing says that a few homes hold another restore's directory

Fixed.

- **Found by** a tester of [O5](O5-superseded-restore.md)'s fix, on five real nodes with 40 simulated homes, in two runs of two for each case.
- **Symptom.** Only the north's 16 homes followed a later restore before the operator went back to the earlier. They stayed on their fallbacks, and `prearm status` blamed the network. So it did when all had followed, and the operator went back to the first cluster.
  When all had followed the later of two restores, it gave `directory_superseded`. In each case `prearm cluster call-homes 0` brought them back.
- **Cause.** Anyone can forge a hello, so `homeWarnings` heeds them only after a restore, and while under half of the whole fleet is heard. The warning is also the only source of the serial, which a fast clock's restore needs.
- **Fix.** The hellos count in any cluster, while some region is cut off or has over 5% of its homes with no plan. That is whenever the status would blame the network.
- **Test.** `health.TestARegionWhoseHomesHoldAnotherRestoresDirectoryIsWarnedOf`.
- **Cost.** A stranger who forges hellos to most nodes during a region's outage can raise the warning. Its remedy says so.
- **Attacked** on real nodes. The warning is also given when the operator goes back to the first cluster, and the control passes.
