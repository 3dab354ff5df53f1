# A blip of the home's network was settled as no delivery

- **Status.** Mended, but for a gap that no reading ends in time.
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
- **Open, with proof.** A gap is not paid if the release comes in it, or if it lasts over 3 s. A real heater whose link was away for the last 2.8 s was 7% short of 14 s.
  When the report is made, the readings are the same whether the equipment was held or its owner took it back, so any figure is wrong for one of them. The agent takes the lower.
  To hold the report back until the link is there again would pay some of these gaps, but delay re-arming, and was not tried. `agent.TestAGapThatNoReadingEndsInTimeIsPaid` is expected to fail.
