# A hand-back that had failed waited for a reading

- **Status.** Mended.
- **Found by** a tester of the fourth fix of H55.
- **Symptom.** Three real agents' relays lost their link in a dip. It came back, but their thermometers did not answer. Each heater stayed off until its revert timer ran out. In a test, so did a battery whose owner had opted out.
- **Cause.** So that the gap could be paid ([H55](H55-blip-not-paid.md)), the next try waited for a read to be answered.
- **Fix.** It is tried after each read, answered or not. The inverter's and the relay's drivers look before they release, and on a second try they say what they found (`Recall`). That pays the gap.
- **Tests.** `agent.TestAHandBackIsTriedAgainThoughEveryReadHangs` fails without it. `sunspec.TestARecallTellsOnlyOfOurSetpoint` is new. H55's tests are unchanged, but their battery has a `Recall` too.
- **Run again.** The three relays were closed 0.1, 0.3 and 1.9 s after the link came back, and were settled within 0.6%, against 56% short. Three batteries and three heaters that lost every request for 5.2 to 6.3 s were within 0.7%.
- **Cost.** A second try at an inverter takes one read more. A charger has no such look, so its long gap is paid only if a read gets through before the hand-back, which is among H55's open cases. No charger was run.
- **Attacked.** On real processes. A battery, a heater and three chargers whose sockets closed were away for 5.2 s, and settled within 0.7%. Chargers that lost requests on an open socket were not: [H120](H120-charger-released-unseen.md), which gives them a look too. `shelly.TestARecallTellsOnlyOfARelayThatIsOpenByOurCommand` is new, and found nothing.
