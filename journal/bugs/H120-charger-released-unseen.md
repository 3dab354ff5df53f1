# A charger was released unseen after a gap, and not paid for it

- **Status.** Mended. The fix of [H111](H111-hand-back-waited-for-a-reading.md) caused it.
- **Found by** a tester of that fix.
- **Symptom.** Eight real agents' chargers lost every request for 4.6 to 6.4 s in a dip, with their sockets open. Four were settled 46 to 51% short. Before that fix all were within 0.7%.
- **Cause.** A charger had no `Recall`. If the hand-back was the first to get through, nothing showed that the car had stayed paused.
- **Fix.** A second try asks for a setting, to learn that the charger answers. It then waits up to 0.25 s for a sample, and releases with or without one.
- **What failed.** With the look alone, two of the eight were still 47 and 52% short: the link can come back between the look and the release.
- **Tests.** `ocpp.TestARecallTellsOfAPausedCarAndReleasesItThoughItsMeterHangs` and `TestARecallThatIsNotAnsweredLeavesTheReleaseToTheNext`. The second fails with the look alone. Neither builds with no `Recall`.
- **Run again.** All eight are within 0.5%, and were released within 0.9 s of the link's return.
- **Cost.** A second try takes a round trip and up to 0.25 s more. A charger that takes longer over a sample can still lose the gap ([H55](H55-blip-not-paid.md)). One that answered nothing was sent only the first release, until the third fix.
- **Attacked,** on real processes, once: eight chargers lost every request for 5 or 5.5 s. Three that then answered at once, one of them with an error to `GetConfiguration`, were within 0.7%.
  One that then took 0.1 s over each answer was 4% short. At 0.3 and 0.6 s they were 55% short, which is H55, and were released 1.6 and 2.0 s after the link's return.
  One that took 1.2 s, and one that ignores `GetConfiguration`, were 63 and 17% short, and were left to their revert timers. By reading, both would have been sent the release before this fix. None was overpaid.
- **Second fix.** Once the charger has answered anything since it was asked, however late, it is not asked again, and the release is sent.
  - *Test.* `ocpp.TestARecallReleasesAChargerThatAnswersAnythingAtAll` fails without it.
  - *Run again.* With real agents, after 4.6 s of lost requests: a charger that ignores `GetConfiguration` was released 1.5 s after the link's return, and was 0.5% short. One that took 1.2 s over each answer, and sent no samples, was released after 3.7 s, and was 61% short, which is H55.
- **Attacked.** The second fix, with real agents: eight chargers lost every request for 4.6 to 6.4 s, and four of them ignored `GetConfiguration`. All were within 0.7%, and released within 1.5 s of the link's return. Nothing was found.
- **Third fix.** A charger that missed the first release, and then obeyed but answered nothing, was left to its revert timer. It looks just like one whose link is still away.
  If a charger has answered nothing since the second try, each later one asks for a sample and sends the release straight after, with no wait. A link that has come back then carries both, and the sample pays the gap.
  - *Tests.* `ocpp.TestARecallReleasesAChargerThatObeysButAnswersNothing`, which was expected to fail, and is otherwise unchanged. `TestARecallThatDoesNotWaitStillAsksForASampleFirst` is a guard.
  - *Run again.* With real agents, such a charger was released 7.2 s after it fell silent, against 9.6 s by its timer. Six that lost every request for 5 to 7.3 s were paid as before, to within 0.1 s.
  - *Cost.* Those tries have two calls open at once, which OCPP advises against. A charger that refuses the second has answered, and so gets the usual try next.
    One whose sample shows the release already is not paid for the gap ([H55](H55-blip-not-paid.md)).

The newest change here, made after 5a52152, has not been attacked.
