# The departure limit failed for a car that was away under another status

- **Status.** Mended.
- **Found by** a tester of the fix of [H135](H135-car-came-back-in-one-session.md).
- **Symptom.** Three chargers kept their transactions while the cars were away, and said `SuspendedEVSE`, as one with a schedule of its own may, `Finishing` or `Available`. The cars came back empty, were shed through their departure, and had 20 Wh of the 80 that they needed.
- **Cause.** Only `SuspendedEV` was taken to mean that the car may have been away.
- **Fix.** The count begins afresh after any 5 s in which the car was not seen to charge or to be held.
- **Test.** `agent.TestACarThatHasNotBeenSeenToChargeIsCountedAfresh` fails without it.
- **Run again.** With real agents they are not offered, and have 84 to 86 Wh. A first run gave 78 to 79 Wh, by an emulated meter that lost time on a busy machine; it was mended for both runs above. A charger that is silent while the car is away was played only in the test.
- **Cost.** A car whose charger pauses it, or cannot be read for 5 s, is offered less before its departure.
- **Attacked.** With real agents, once: the three chargers of the first case, one that answered nothing and one that was offline while the car was away, and two whose agents were stopped for those 54 s. None was offered when its car was back, and they had 83 to 88 Wh of 80. Nothing was found.
