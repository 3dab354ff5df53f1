# B585: a third dip pays nothing

Fixed.

- **Found by** a tester of [K14](K14-a-second-dip-paid-nothing.md)'s fix.
- **Symptom.** Under `nordic-fcr-d-up-static`, a dip to 49.5 Hz was followed by two to 49.87 Hz, 18 s and 81 s later. The third had an error of a third of the share, and a pay factor of 0. Put 38 s later, it was paid in full.
- **Cause.** Each release puts load that is still off on a new ramp (rule 15 of the protocol), so that a server cannot make ramps add up. The score counted 75 s from the first release only.
- **Which was wrong.** We first thought the fleet. But the buyer lets a static unit wait for 60 s in the normal band before it even starts back, and asks that it be ready within 15 minutes. Released agents follow rule 15 too.
- **Fix.** The band follows the chain: a release within the 75 s begins them again, in one event or across several, up to those 15 minutes. So does a stay that came within 10 mHz of the trigger, which the meter now keeps if it follows an event.
- **Tests.** `settlement.TestEachReleaseBeginsTheWayBackAgain`, in which load that is later than that gets nothing. The device's marked test asked for the opposite of rule 15, and now tests that rule. On five real nodes the third dip's error went from 21.5% to 0.
- **Cost.** Through such a chain, a fleet may give all that the deepest dip asked. The meter keeps those near misses. One that was recorded before its earlier event was imported may be gone.
- **Attacked.** By reading only, which found nothing.
