# O406: a region with no shard made `pay --out` fail for the whole fleet

Fixed.

- **Found by** a tester of the operator's tools.
- **Symptom.** A region that is added while a node is down has no shard yet. `pay --out` then failed, and for good if that region was retired so.
- **Cause.** The list of holders took a region with no shard for an unknown one.
- **Fix.** It has no holders.
- **Test.** `apiserver.TestARegionThatHasNoShardYetHasNoHolders` failed before.
- **Cost.** None.
