# A time that no live meter had told held blocks back, with no warning

- **Status.** Mended. It came with the fix of [C8](C8-block-begun-by-wrong-clocks.md).
- **Found by** a tester of the operator's tools, at 4de064be, on real processes.
- **Symptom.** With no live meter, a scheduled job imported the recording twice, an hour behind. A booked block then did not begin: 137 of 225 kW were armed, `status --check` passed, and a dip had a pay factor of 0.
  Likewise a stolen token's posts, dated tomorrow and all refused, held the fleet at tomorrow's smaller block after the guide's steps.
- **Cause.** Any two posts with the same lag passed for a live meter, however far apart. Blocks go by its time for an hour after the last, but the warning ended after 5 s, and no command ended the hour.
- **Fix.** An import tells no time, nor do posts that are 15 s apart or more. `meter_clock_differs` lasts for as long as blocks go by that time. A replacement or erasure with `--forged` ends it on every node.
- **Tests.** `apiserver.TestRecordingsThatAreSentOnAScheduleAreNotTakenForALiveMeter` and `apiserver.TestAMetersTimeThatHoldsTheFleetDownIsShownUntilItIsCalledForged` fail without the fix, and passed 40 times with it.
- **Run again.** Both of the tester's scripts, once: the block began, and the fleet was back at 225 kW after the guide's steps.
- **Cost.** The fleet config's format changed. A meter of your own that posts less often than every 15 s no longer vouches for the nodes' clocks. A refused post still tells the time, since the nodes' clocks may be the wrong ones.
- **What failed.** Nothing else was tried.
- **Attacked.** On five real nodes, once: posts dated tomorrow, a restart of one node, and `meter erase --forged` while another was paused. All five warned, and all were back at the true contract 18 s after the erasure.
  A node that has restarted forgets the false time, so it gives the true contract and `contract_short`, without `meter_clock_differs`.
