# B841: a short fleet was paid in full in a second timed event

Fixed. No release had it.

- **Found by** a tester of [B412](B412-a-slow-fall-pays-nothing.md)'s fix, on five real nodes, in two runs of two.
- **Symptom.** Under `nordic-ffr`, a dip to 49.6 Hz recovered over 25 s. Half of the homes then lost power, and a second dip came 46 s after the first. The fleet gave 95 kW of 200, and got a pay factor of 1. With a quick first recovery it got 0, as it did before B412's fix.
- **Cause.** The band allows for a timed response that runs on from an earlier event. It let that begin as late as the earlier dip's end. It then asked nothing for one more endurance, even of a crossing that came after the response's release.
- **Fix.** Such a response begins no later than frequency was near the product's trigger, while a timed product was sold. It excuses only a crossing that came before its release.
- **Test.** `settlement.TestATimedResponseIsOwedOnceAnEarlierEventsHasEnded`. On real nodes the short fleet now gets 0, and a whole one 1.
- **Cost.** None is known. "Near" is still the records' 25 mHz. Beside a longer timed product, the start is still bounded only by the earlier dip's end.
