# O64: a confirmed longer lease does not come into force while many homes are away

- **Status.** Fixed. A longer lease is granted at once, since a restore waits out the envelope's. See [forgotten time](../forgotten-time.md). The rest of this page is from before that.
- **Background.** Found by a tester of the fix of [O2](O2-lease-lengthened-after-the-backup.md), which brought it in.
- **Symptom.** On real nodes half of a shard's homes were cut off, and the lease went from 12 s to 120 s. 40 s later the contract showed 120 s and no change under way, and no warning spoke of the lease.
  The other homes were then paused, and 16 s later nothing was armed. That breaks the promise that a confirmed contract comes into force.
- **Cause.** No longer lease is granted until 60% of a shard's homes have sent its horizon back. Homes that are enrolled but not yet installed count as away.
- **What was done.** `status` gives the notice `lease_held_back`, with the lease that is granted and the remedy. That is no fix.
- **Tests.** `apiserver.TestALongerLeaseThatIsHeldBackIsWarnedOf` fails without the notice. `shard.TestALongerLeaseComesIntoForceWhileHalfOfTheHomesAreAway` was expected to fail.
- **Why it stays.** Take one backup, and half of the homes away. In one history nothing happens. In the other the lease is lengthened, and the other half get long plans. Then the halves change places, and the backup is restored.
  The restored cluster hears the same in both. So one of three must give: the longer lease waits, or every such restore leaves its homes on their fallbacks for up to an hour, or too much is in force. The first does least harm, so O2's fix stays.
- **Cost.** A shard's summary has a new field.
