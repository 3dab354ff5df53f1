# K8: a smaller share outlasts a lease that was just shortened

- **Status.** Mended
- **Found by** a reviewer of the known faults, by reading.
- **Symptom.** The lease goes from 120 s to 12 s, and a second later a share falls to a tenth. Twelve seconds on, most of the old share is still in force, where promise 5 gives a change one lease.
- **Cause.** A home hears of neither change until it checks in, and a plan cannot be taken back. A block that such plans would outlast was refused. The standing contract was not.
- **Fix.** `fleet.Config.CheckInTime` refuses that too, for a smaller share or another product. It says from when the change would be taken, and with what lease it would be taken now.
- **What no fix can change.** A home that is cut off keeps its long plan. So three things still take the old lease: a change that itself shortens the lease, a stand-down, and ending a block at once. The first has the lease under which it was made. To refuse the others would only keep more in force.
- **Test.** `fleet.TestASmallerShareTakesOneLeaseThoughTheLeaseHasJustBeenShortened`. It replaces a marked test of `shard`, which gave a shard an order that it can no longer get.
- **Cost.** An operator waits for up to the old lease, or keeps it for that change.
