# V2231, D3805: plans outlast the first peak in a cut

- **Status.** Mended
- **Found by** drawing turns, dips and cuts around [V2230](V2230-a-region-refills-beside-loads-that-are-off.md). A reviewer of the design then aimed at it, and broke promise 5 in 15 plays of 37, by up to 2.6% of the share.
- **Symptom.** A region turns to a smaller share for batteries alone while its loads come back. A second dip keeps the last of them off, and the region is cut off. At 60 s, 340.4 kW are in force where the limit is 339.3.
- **Cause.** Promise 5 counts old responses at their peak for a while, and `shard/returning.go` lets batteries use that room. It had a size and no end, so whole leases were granted in it. Those outlasted the peak, and in a cut nothing could shorten them.
- **Fix.** Room above the ceiling is a `ledger.Overdraft`, which has an end. Any plan that is granted while the watts in force are above the plain ceiling ends with it, whichever rule chose the plan. That holds for the peak since the release and for the peak of the last 8 s.
  The first is given up one check-in interval early, so no lease is shorter than that. Its end is on the fast clock, so an election cannot put it off.
- **A second cause** showed once in 360 plays of that fix, by 0.8 kW. The peak left out the loads whose slots had passed, by evidence of calm. That evidence is a lower bound, about a second short, so the peak had 6 kW that were back already. It now allows for that second.
- **Tests.** `virtual.TestPlansThatRestOnAPeakEndWithIt` has five plays, `virtual.TestDrawnTurnsKeepUnderTheCeilingThroughASecondDipAndACut` draws more, and `ledger.TestOnlyAPlanAboveTheCeilingEndsWithItsRoom` has the rule.
- **Cost.** Those plans all end at one moment. So a region that is cut off in the peak's last lease loses its reserve at once, and up to a lease sooner. The 105% wins there, and the shortfall is reported. The peak is about 2% smaller.
- **Tried.** With no room from the peak the promise holds too, but the region falls to 71 to 82% with no fault. The lease for the short peak is cut only where it is over 37 s, and no play has shown that to be needed.
