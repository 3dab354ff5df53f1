# A blip of the home's network was settled as no delivery

What is left is unknowable, and is in `unmeasured_ms` (`agent.TestDeliveryThatIsUnpaidInAGapIsSaidToBeUnmeasured`). No test is marked any more.

- **Status.** Fixed. A reading expires after about 0.4 s, so an override as the link hangs is not paid, and that test has lost its mark. Every gap is in `unmeasured_ms`, and what is paid for one is in `assumed_j` (`TestAGapThatOutlastsTheRevertTimerIsUnmeasured`, `TestWhatIsPaidForAGapIsAssumed`). See [the baseline](../baseline.md). The rest of this page is the history before that.
- **Found by** a tester of the clients and connectors.
- **Symptom.** The link to the equipment was away for 1.5 s of a dip of 10 s, and its timer kept it held. A charger was settled 9% short, and a battery 4 to 5%.
- **Cause.** A failed read counted as no delivery, whatever the next reading showed.
- **Fix.** It still does, until a reading shows that the response went on. The device then counts the gap again, at the lesser of the readings on its two sides.
- **Tests.** `agent.TestAGapInTheReadingsIsPaidOnlyIfTheResponseWentOn`, which failed before. It also shows that nothing is paid if the link stays away, or the owner cancels meanwhile.
- **Run again.** With real agents the charger is 0.3% short, and the battery 0.8%.
- **Cost.** `device.Equipment` gains `Unread`.
- **Attacked.** With real agents, by a gap of 1.5 s over a renewal. A battery, a heater and a charger that stayed held were within 0.4%. A charger that was overridden in the gap was paused again, and paid: see [H75](H75-override-in-a-blip-undone.md).
  A battery and a heater that were overridden were left alone, but paid until the read had timed out, 1.1 and 1.6 s more. The protocol lets a reading count for 3 s.
- **Second fix.** A gap was not paid if a stretch of the report's points closed in it. None closes in a gap now. `device.TestAGapIsPaidWhereverInAStretchItFalls` failed before.
- **Attacked again.** With real agents, a heater and a battery whose meters had 60 W of noise, and four gaps of 0.8 s in 20 s, were within 0.5%. With gaps of 1.2 s in which requests were dropped, two reads timed out, the heater's response was given up, and it was 8.5% short.
- **Third fix.** A gap that covered the release was not paid. The report is still written at the release, and the device checks in at once. But the report is not sent until a reading has ended the gap, the equipment is handed back, or another dip begins. If the reading shows the response in force, the gap is paid up to the release.
  - *Tests.* `agent.TestAGapThatCoversTheReleaseIsPaid`, which was expected to fail under another name, and `device.TestAReportWaitsForTheReadingThatEndsItsGap` fail without it.
  - *Run again.* A real charger whose link was away for the last 1.2 s was 6.4% short before, and 0.5% after. One that was overridden in that gap was within 1% both times.
  - *Cost.* Such a home's report comes up to 3 s later, and one resend.
  - *Attacked.* With real chargers' agents, by a gap over the release of a dip of 14 s. If the link came back in time, the pay was within 0.3%. If the agent was killed or stopped while the report waited, or the link stayed away, the report came once, and was 7.2% short.
    If another dip began in the gap, both were reported, and the gap was not paid. A theft's resend and a full backlog were judged only by reading: neither moves the newest report while it waits.
- **Fourth fix.** A gap was not paid if it lasted over 3 s, or until the hand-back. The response is still given up after 3 s, and the hand-back is sent at once. But if that fails too, the gap now stays open, for up to 10 s in all.
  While reads hang, the next try of the hand-back waits for one to be answered. If that shows our command and its timer still in force, the gap is paid up to then.
  - *Tests.* `agent.TestAGapOfOverThreeSecondsIsPaid`, which was expected to fail, and `TestALongGapIsPaidOnlyIfTheEquipmentIsFoundStillHeld` fail without it. `TestAHandBackIsTriedAgainThoughEveryReadIsRefused` is a guard.
  - *Run again.* An agent drove the emulated relay and inverter in real time, by their real drivers, through a link that dropped everything for 4.8 to 6.2 s. They were 42% to 53% short before, and under 1% after. A heater that was switched on in the gap was paid no more than before. No charger was run.
  - *Cost.* `device.Equipment` gains `MayStayHeld`, and the device `NoteStillHeld`. Such a report can come 10 s late. The hand-back comes a read later: up to 0.3 s in those runs.
    If a hand-back is lost, and the equipment then takes commands while its reads still hang, it is left to its revert timer, as by a dead agent.
  - *What failed.* A look of 0.15 s before each try, which was then made anyway. A link that came back during the look left the gap unpaid, as in the test that had shown the bug.
  - *Attacked.* With real agents, by 5.2 to 6.3 s of lost requests. Three batteries and two heaters were within 0.6%, and a heater whose timer ran out first was 56% short. Relays whose thermometers stayed silent were not handed back: see [H111](H111-hand-back-waited-for-a-reading.md), which ended the wait for a reading.
    A battery and a heater that were overridden in the gap were paid only until their read timed out. The attack also showed the next case.
- **Fifth fix.** A real heater whose link was lost for 1.8 s, just after its command, was 12.6% short. If the command was accepted, such a gap is now paid from when the probe says that it must have been obeyed, at the lesser of the command and the reading that ends it.
  - *Test.* `agent.TestAGapThatBeginsBeforeAReadingShowsTheResponseIsPaid`, which was expected to fail. It now lets a read that is due at the very instant of the cut come first.
    In one play of 200 nothing was paid. The cut had come first: see the gap that begins as the command is accepted, below.
  - *Run again.* With real agents, in a dip of 14 s, three heaters were 1.6 to 1.7% short, and two batteries 2.8%.
  - *Cost.* In virtual time, sound equipment went from 19% short to 1.3%. Equipment that had come to take 0.6 s went from 15% short to 4% over, and at 1.4 s from 8% short to 12% over. The first is much the likeliest, so the fix stays.
- **Open, with proof: when it obeyed in that gap.** Equipment that obeyed at once, and equipment that obeyed only as the gap ended, give the same readings, so any figure is wrong for one. `agent.TestEquipmentThatObeyedOnlyAsAGapEndedIsNotPaidForIt` is expected to fail.
- **Sixth fix: a gap that begins as the command is accepted.** Found by the second reader of that test's change. Not even the read that follows the command is answered, so the 3 s of silence run from the last idle reading, up to a second earlier.
  If that was over about 0.9 s before, two lost reads ended the response, though the link was away for only 1.5 s. The first hand-back got through with no look, so nothing was paid, and the home gave no more in that dip.
  A response's second try is now cut short, by at most half, so that a third begins 0.1 s and a read's time before the 3 s are over. Those 3 s are unchanged: to count them from the command would lengthen the time with no look at the owner's limits.
  - *Test.* `agent.TestAGapThatBeginsAsTheCommandIsAcceptedIsPaid`, which was expected to fail, and is otherwise unchanged.
  - *Run again.* Six real agents' relays lost every request for 1.5 s from their command. Before, the two whose last reading was about 0.9 s old were paid nothing. Now all six were paid 14.7 s, for a dip of 14 s and its release.
  - *Cost.* A second try that would have been answered in its last moments is lost. If the third is lost too, the hand-back waits behind it, until up to 3.9 s after the last reading, as it already could.
    A link that is away for over 1.9 s from the command can still end the response, and that gap is among those that no reading ends.
- **Open: a gap that no reading ends.** It is not paid if the equipment is let go first: by its revert timer, or by a hand-back that gets through though reads fail. `agent.TestAGapThatOutlastsTheRevertTimerIsPaid` is expected to fail.
  - *What failed.* Giving up only after 9 s passed that test. But equipment that took commands and could not be read was then kept responding, with no look at the owner's limits, for longer than those allow for (promise 7). `TestAGapInTheReadingsIsPaidOnlyIfTheResponseWentOn` failed.
  - If the link stays away until the revert timer has run out, held equipment and equipment that was taken back give the same readings, so any figure is wrong for one. The agent takes the lower.
- **Open: an override as the link hangs.** The last reading counts until the next read has timed out, up to 1.2 s. It was 2 s before [H113](H113-limit-ended-a-response-late.md), and `agent.TestAnOverrideAsTheLinkHangsIsNotPaidUntilTheReadTimesOut` now passes. The stricter `TestAnOverrideAsTheLinkHangsIsPaidNoLongerThanOnASoundLink` is expected to fail.
  - *What failed.* Opening the gap once a read was 0.2 s overdue passed that test. With real agents, an overridden heater went from 7.3% over to 2.1%. But two that stayed held, and gave the same readings, went from 0.4% short to 5%. That is the likelier case, so it was undone.
- **Attacked.** The fifth fix, by a test and with real agents, with a second dip in the gap: see [H162](H162-gap-paid-from-before-its-dip.md).

The newest change here, made after 5a52152, has not been attacked.

`agent.TestDeliveryIsPaidInAGapThatNoReadingEnds` is marked, and shows what is left. The readings cannot decide it.
In that test's gap of 15 s, a battery that stayed held gave 10.9 s, and one whose owner cancelled gave 5.8 s. Both are found at rest afterwards, and each is paid 4 s, with 6.8 to 6.9 s stated as unmeasured.
A rule that paid the first in full would pay the second 88% too much, and fail `TestALongGapIsPaidOnlyIfTheEquipmentIsFoundStillHeld`.
The equipment's energy counter was not tried. It would also hold the time after the revert timer, when the draw was not commanded and is not known.
