# O410: a revoked mover was listed in its old region

Fixed.

- **Found by.** A tester of the operator's tools.
- **Symptom.** After `restore --audit`, the list of devices and `device show` gave different regions.
- **Cause.** A restore revokes a device in every shard that has had it. The list followed a device to its new shard only if the old one had not revoked it.
- **Fix.** The list goes by the routes.
- **Not chosen.** Revoking only in the shard that serves it. A device that the backup caught between two shards would be adopted, and the bridge would still restore the old way.
- **Test.** `apiserver.TestAMovedHomeThatARestoreRevokesAgainIsListedInItsNewRegion`.
- **Attacked.** Homes were moved once, twice, there and back, and after the backup, in formats 2 and 3. The lists by region and by state agreed with the whole.
