# An agent that was stopped did not report the equipment's way back

- **Status.** Mended.
- **Found by** a tester of the fix of H110.
- **Symptom.** A battery that takes 2.3 s to come back had its agent restarted in a dip, and was settled 21% short.
- **Cause.** The agent wrote its report as it handed the equipment back, and exited.
- **Fix.** In a dip it hands back, and goes on reading until the draw is within 2% of the rating of its baseline, a read fails, or 5 s have passed.
- **Tests.** `agent.TestAnAgentThatIsStoppedReportsTheWayBack` fails without it. `TestAStopEndsThoughTheDrawNeverComesBack` is a guard.
- **Run again.** The real battery is 1.2% short, and one that steps back, which was 2.1% short, is 0.2% over.
- **Cost.** A stop in a dip can take 5 s. Its hand-back waits for a read that is under way, up to a second. An agent that is killed still loses that time ([H55](H55-blip-not-paid.md)).
- **Attacked.** On real processes, nine agents were stopped in a dip. Seven had a sound link, and handed back within 0.01 s, though one got a second signal and one was killed a second later. Two whose link was away for 0.6 s did so within 1 s. No stop took over 5.1 s. The battery of those two was settled 9% short, and the two ramps that were cut short 27 and 15% short, which is H55. A heater whose thermostat had opened was paid 5 s too much: [H121](H121-thermostat-opens-in-a-response.md).
