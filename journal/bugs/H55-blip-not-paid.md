# A blip of the home's network was settled as no delivery

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** The link to the equipment was away for 1.5 s of a dip of 10 s, and its timer kept it held. A charger was settled 9% short, and a battery 4 to 5%.
- **Cause.** A failed read counted as no delivery, whatever the next reading showed.
- **Fix.** It still does, until a reading shows that the response went on. The device then counts the gap again, at the lesser of the readings on its two sides.
- **Tests.** `agent.TestAGapInTheReadingsIsPaidOnlyIfTheResponseWentOn`, which failed before. It also shows that nothing is paid if the link stays away, or the owner cancels meanwhile.
- **Run again.** With real agents the charger is 0.3% short, and the battery 0.8%.
- **Cost.** `device.Equipment` gains `Unread`. A gap is still not paid if a stretch of the report's points closes in it, since that may have been sent ahead, or if the activation ends in it.
