# C251: a response that was not stated lost its room

- **Status.** Fixed.
- **Found by** reading, while tracing [C250](C250-droop-plans-counted-that-never-responded.md).
- **Symptom.** In a second dip the homes truly gave 129 kW, where the limit was 126 kW. Plans in force were over it for 40 s.
- **Cause.** A battery that is still giving the last dip's response begins its next at the crossing, and may at first be asked for less. A request names one response, so it names the old one.
  The ledger then counted the new one only as a plan. If a smaller share cut that plan, or its lease ended, the room went to another home. The dip deepened, and both responded.
  When the home did state the new response, it was not believed.
- **Fix.** While a request says that the home is in a dip, has not answered it, and is still holding, the account keeps every plan that is owed from the crossing. They stay in the ceiling until the home states its response, or is released.

| option | |
|---|---|
| A second curve in the request | Homes that run the released protocol would not send it |
| Grant such a home no other plan | Its lease may still end, and valid plans would not fit a smaller contract |
| Widen the stated response to cover both | The droop line would be counted in the static product's sum, and not in its own |
| **One more curve in the account** | Chosen. It is stored only while it has watts |

- **Cost.** A curve's memory for each home. A share that shrinks in a second dip frees its room only at the release, as it already did in a first.
- **Test.** `virtual.TestAResponseThatIsNotYetStatedKeepsItsRoom` failed before. It needs a share that grows between the dips and shrinks in the second.
  Of 48 schedules that we drew round those events, none showed the bug, so they were not kept.
