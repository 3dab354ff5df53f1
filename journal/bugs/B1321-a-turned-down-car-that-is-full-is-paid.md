# B1321: a car that is turned down and then becomes full is paid for its whole baseline

Fixed.

- **Found by** a tester of the clients and connectors, on real processes with mock equipment, at 1a9a2174. It breaks lines 26 and 242.
- **Symptom.** A car with a plan for 3,680 W came to draw 7,360 W while its home's line was down, so a dip turned it down. After 5 s it stopped, and the charger said `SuspendedEV`.
  Its record had 247,031 J for a true 18,018 J, and no caveat. Unplugged instead, it had 18,399 J. With no fault it showed if the draw rose just as the dip began.
  A car that only tapered to 8 A, under its limit, had 189,526 J.
- **Cause.** `ocpp.Charger.interpret` sets `declined` only after `suspended`, which needs a limit of 0 W, and `noteQuit` ignores a stop under a profile. So the car is never `Idle`.
- **Fix.** The driver notes whether the car has charged since it was last paused. If so, `SuspendedEV` under a profile means that it wants no power. A car that is still waking from a pause has the same status, and is not taken for idle.
- **Test.** `ocpp.TestACarThatStopsByItselfWhileTurnedDownIsIdle`, which failed before.
- **Cost.** A car that stops for a moment as its limit changes is unpaid for that moment. One that only tapers under its limit is still paid against its baseline, as [any change of demand](../../docs/baseline.md#what-no-reading-can-show) is.
- **Attacked.** A tester read the fix and played its script again, and found nothing.
