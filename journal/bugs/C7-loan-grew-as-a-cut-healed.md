# A loan grew as a cut healed, and a dip then held it

- **Status.** Mended in part: the loan no longer grows, and comes back as fast under droop as under the static product ([C21](C21-droop-beside-static-loads.md)). **Open** for what is already lent when the dip begins, where [the promises contradict each other](#why-the-rest-cannot-be-mended).
- **Found by.** The review of 4872d94.
- **Symptom.** A cut healed just before a dip. The region's loan went on growing, and it was short until the borrowers' loads were back, up to 45 s after the release. In slow schedule 9700035 the loan went from 41 to 70 kW in the second after the healing.
- **Cause.** A shard lent each share as its lease ended for as long as any gap was left, however fast its homes were coming back. And it recalled only as fast as they filled, even budget that the borrower had yet to plan for.
- **Fix.** A gap that has narrowed by over 5% of the share, and two ratings, must last 3 s anew before more is lent (`handover.Shard.Closing`). A borrower says how much of its loans is in no plan yet, and that is recalled at once.
- **Tests.** `shard.TestARegionWhoseHomesAreComingBackLendsNoMore` and `TestALoanThatIsNotYetFilledIsRecalledAtOnce` fail without the fix. `virtual.TestARegionIsWholeSoonAfterADipThatBeganAsItsCutHealed` is expected to fail.
- **Cost.** If only a part of a cut heals, the hand-over of the rest pauses for 3 s. The log entry and the snapshot changed.
- **What failed.** Slow schedule 9700035 still fails `contained`, under four of orders 1 to 6, so it is not among the kept schedules. In the order that we traced, 41 kW were lent before any home could be heard again. The promise check's `heal` trial still fails `contained` too, on real processes, with seed 730051. There the loan did not grow after the healing. The checker is unchanged.
- **What is left.** A response that began under a loan holds it until its load is back. No server can end a response, promise 5 counts it, and load may return at only 2.5% of the contract a second: see [a dip as the cut heals](../loans.md#a-dip-as-the-cut-heals). In that trial 1.45 MW of a contract of 3.4 MW were in the borrowers' responses, which takes 17 s to restore at that rate. The region's grace ended 10 s after the release, and it was whole after 21 s. Lending less would leave the whole fleet short for as long as each cut lasts. A smaller `cover_percent` makes that trade.
- **Attacked.** By reading only. The argument holds that some shortfall is unavoidable: the lender cannot plan for watts that are still in others' responses, and those may come back only so fast. It does not show that this shortfall is the least. The page's own bound is 17 s, and it took 21 s. The earliest slots were tried later: see below.

## Why the rest cannot be mended

Let the contract be *C*, the healed region's share *B*, and the other regions' responses *R*.

1. The others must cover for the region while it is cut off. So when a dip begins as the cut heals, their plans hold the loan, and they must respond under them (promise 1).
2. Those responses are in force until their loads are back, and the fleet may have 1.05 *C* in force (promise 5). So the region can hold 0.97 *B* only once *R* + 0.97 *B* − 1.05 *C* has been restored.
3. Load may come back at 0.025 *C* a second, so at most 0.25 *C* in the first 10 s.
4. The region owes 97% again 30 s after the healing, or 1 to 4 s after the release if that is later.

| | *C*, *B*, *R* in kW | to be restored, less the checker's allowances | time given | most that can be restored by then |
|---|---|---|---|---|
| the test | 260, 120, at least 252 | 88 kW | 1 s | 65 kW, even if all 10 s of the limit were spent at once |
| `heal`, seed 8842617, in virtual time | 3,400, 1,600, 3,340 | 1,282 kW | 11.5 s | 978 kW at a steady 2.5%. With 850 kW in 10 s, and then every home in the earlier of its slots, 1,036 kW |

So the `heal` trial must fail when it draws a cover of 100%, and the north, 47% of the contract, lends most of its share for the second and longer cut. Seeds 8842617, 730051 and 2 do. In virtual time they fail then, and at no other time.
Five other seeds' scenarios pass (93641529, 73519, 3, 5 and 7), with either cover. One run each.

**How near the system comes.** With 8842617 the rate alone needs 15 s, an even ramp over 45 s needs 17 s, and it took 20 s. The last 3 s go on passing budget between shards, 3% of the contract at a time, which keeps the fleet's own reserve whole meanwhile. Saving them would not reach 11.5 s.

**The earliest slots.** Any load that a borrower restores frees room, whichever plan it stood on. So slots can help only by making the borrowers' ramp steeper, and when a whole share is lent, theirs is the whole fleet's.
We gave borrowers' plans the earlier of their two slots, and the lender's the later. With 2,600 homes and a dip of 15 s, one run each, and rates from samples a second apart:

| earlier slots for | cover 25%: whole after the release, and rate | cover 100% |
|---|---|---|
| none | 6.5 s, 2.4% a second | 18.5 s, 2.4% |
| as many of the borrower's homes as the loan is of its budget | 6.5 s, **3.0%** | 18.5 s, **2.7%** |
| all of the borrower's homes | 5.5 s, **2.7%** | 13.5 s, **3.2%** |

What time that wins is paid for with the limit on the rate, so we did not keep it.

**Slow schedule 9700035** has a second dip 6 s after the first release. The borrower's loads that are still off hold plans on the loan, since the lender has no room for them yet. They respond again, and wait for their slots anew.
In one order the borrower then had 120 kW off, and had to be at 95 kW 6 s after the release. An even ramp gives 16 of those 25 kW, and its homes with early slots had been restored already. The rate would allow it, so this is no contradiction, but the homes' two slots do not.
We let a released home take its earlier slot for the next dip, where that evened the ramp. The schedule failed in 4 orders of 12 with that, and in 2 of 6 without, so we dropped it. It would fail now and then, and is still not kept.
`virtual.TestARegionIsWholeSoonAfterTwoDipsThatBeganAsItsCutHealed` plays it with sound disks, and is expected to fail. It demands a whole region, which no play has had: the north falls to between 51% and 70% after the first dip, and in five plays of seven was short again after the second, for up to 14 s. `contained` sees only the longer of those.

**Recalling the whole loan at once,** and not 3% of the contract at a time, passed that schedule in 12 orders of 12. In the run above with a cover of 100%, whose cut healed half a second before the dip, it halved what responded under the loan, and the region was whole after 8.5 s.
But the borrowers then give up their plans before the lender's homes have taken any. The fleet's reserve, which counts plans, fell to 56% in that dip, where it had been 97%. The tests of hand-overs demand 97% throughout. We did not keep it.
So step 1 above assumes either that the fleet's reserve is kept whole, or that the dip follows the healing within a round trip. A recall that is prompt only for loads that are already off, and released, is left to try. It too would lower the fleet's reserve as that is measured.

**The proof was checked,** by reading, by a tester of the fix of C21. The arithmetic holds, and it rightly reads the rate as a mean over 10 s. It is not a proof about the promises alone. Step 1 needs the others to cover as far as `cover_percent` allows, and to keep the loan until the dip, as the paragraph above says.
The test's row holds with those premises. The second row's 1,036 kW rests on the homes' two slots: the rate alone would allow 1,700 kW in 11.5 s, in two bursts 10 s apart. So that row shows only that no steady ramp can do it.

## Ending the responses

That removes the bug, at the price of promise 9: see [letting a server end a response](../ending-responses.md).

## It is no breach of promise 8

`contained` blamed a region's liars for this shortfall. We played the `heal` trial's second cut at half its size, with four seeds each.

| | the north's least deliverable power | `contained` |
|---|---|---|
| 0.4% of the homes lie | 57.0, 57.0, 58.0 and 62.4% | broken in all |
| none lies | 56.8, 58.2, 58.4 and 59.0% | not judged |

So the checker [allows for](../../internal/sim/check/lent.go) what the borrowers truly deliver beyond their shares, up to their published loans. That is looser than it was. Three doctored histories still fail it, and a second reader agreed.
Seeds 8842617, 730051, 2 and 913721328 of that trial then keep all ten promises in virtual time. **The trial still fails with them,** by reading: the north falls to between 45% and 65%, which breaks its line 15.

## Passing the loan back as fast as the load returns

`heal` fails more often than we had said. With a cover of 100% it can also fail when the south or the east has the second cut. Those come near enough for lost time to matter, and a trace showed some.
The borrowers had 120 kW more in force than they delivered. A home was asked back at its restore slot only if that came before its next check-in, so most kept their plans for 2 s after their loads were back.

These are the lender's least deliverable power, with `heal`'s fleet, a cover of 100% and a healing 0.3 s before the dip. Each is one run in virtual time. It needs about 96.3%.

| | south, a dip of 15 s | 17 s | 19 s | east, 19 s |
|---|---|---|---|---|
| before | 92.8% | 90.1% | 66.9% | 95.2% |
| the plans of loads that are back are recalled at once | 95.6% | 92.1% | 69.6% | 94.7% |
| that, and each plan is a watt less than its response, so that the home tells of its end | 100.3% | 96.2% | 83.4% | 100.1% |
| **every check-in asks the home back at its slot** | 100.5% | 94.8% | 80.6% | 100.1% |
| the most that promise 5 left beside the responses, in the first row's runs | over 100% | 99% | 86.5% | over 100% |

The second row's gain is chance: its runs had taken another course before the release. Added to the fourth design, it changed no figure at all, since the recall is already ahead of the loads.
The third makes every second dip begin with a remainder of the first's response, for little more gain. We kept the fourth, which dates the release by the calm that each request states.
It costs a borrower's responding homes a check-in or two each. `virtual.TestALoanComesBackAsFastAsItsLoads` has 87.6% without it, and 100.2% with it.

**The rest stays open.** When the north's grace ends in seed 8842617's scenario, the borrowers' responses are 2,502 kW of a ceiling of 3,570. So no recall can give it over 67%, and the third row's design gave 63%.
Counting those responses as the north's own would pass, and the grid does get them. But the measure is what a region's own homes would deliver, so that is a looser check and no fix.
A short sustain time for borrowed plans would end them in mid-dip, with no net return of load. Credentials forbid that (promise 9), and it would empty the reserve in a cut that did not heal.
By these runs, `heal` should still fail in about one seed of four: with a cover of 100%, whenever the north has the second cut, and half the time that the south has.
