# Fresh power

**Today** a new dip would add 97% of the contract about 43 s after the release. The fleet is re-armed long before, but load that is still off has nothing to add.

**Could rested homes make it sooner?** Only a little. Promise 5 counts a response until its load is restored. With 97% fresh and a ceiling of 105%, at most 8% may still be off,
and load comes back evenly over 45 s. From 102% that takes 45 × (1 − 8 ⁄ 102) = 41.5 s, against 42.8 s if nobody new is armed. Equipment takes about a second more to resume.

With 48,000 devices, one run each, it took 43.8 s with nobody new armed and 42.9 s with the ceiling filled.

It is one condition, so we built it: while a twentieth of a shard's devices are released but still off, it plans for 104.9%.
It was taken out again: a second dip then got more than the product pays for. See [full pay](full-pay.md).

| other options | |
|---|---|
| Arm all the rested homes at the release | The plans in force would come to 200%. A second dip would *add* only 100%, but promise 5 counts what is off. |
| Restore faster | 102% at the 2.5% a second that the grid allows takes 41 s, not 45, and leaves nothing for chance. |
| Restore batteries at once, since they have no rebound | They are half of the response, and to the grid that is a step of 90 MW. |
