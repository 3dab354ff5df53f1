# V1231: a dip holds up the change of contract that follows a theft

Open. No fix has been tried.

- **Found by** `virtual.TestTheDrillForAStolenNode`, with the race detector, under order 1. Without the detector it passes under orders 1 to 4.
- **Symptom.** The operator put the contract back after a theft. Two leases later all of it was armed, but the change was still shown as waiting for one shard.
- **Cause,** in part by reading. A dip came 6 s into the change, when that shard still had 7 kW too much of earlier plans. That fell only slowly, as loads came back, and 4.5 kW was left 24 s later. So it is probably of [C22](C22-growth-waits-for-responses.md)'s kind.
  But the shard did not count it as `Outlasting`, and we have not found why.
- **Test.** That run is expected to fail. The drill is still judged in full without the detector.
