# A charger's first energy sample of 0 defeated the departure limit

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** A car that needed all its time to charge was offered.
- **Cause.** What the car had taken was counted from the first sample. From 0, that was all that the charger had ever given.
- **Fix.** An energy of 0 is taken for no reading.
- **Tests.** `ocpp.TestAMeterThatFirstSaysZeroDoesNotFillTheCar`, which failed before.
- **Run again.** The real agent offers nothing and says why, as its control does.
- **Cost.** A meter that truly starts at 0 is counted from its next value, which errs on the owner's side.
- **Attacked.** With real agents, a first value of 1 Wh and then 900 kWh had the car offered again.
- **Second fix.** A car has taken the lesser of what its meter shows and what its readings of power add up to. Between two readings the lower power counts, so this errs on the owner's side, most of all after a long silence.
  `agent.TestACarHasTakenNoMoreThanItsMeterOrItsPowerShows` and `TestAnEnergyFigureThatThePowerDoesNotBearOutIsNotBelieved` show it. The real agent now offers nothing, and still offers a car that has what it needs.
- **Attacked again.** With real agents, a meter that jumped by 900 kWh, and a car that was swapped while the link was away, were not offered. But one sample with no energy had a full car taken for an empty one: see [H86](H86-sample-with-no-energy.md).
