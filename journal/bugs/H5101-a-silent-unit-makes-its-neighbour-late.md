# H5101: a unit that falls silent makes a sound battery on its line late

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** A sound battery with a valid plan gave power 1.6 to 1.7 s after the crossing, in three plays of three. In two it also gave the response up about 2 s later, for the rest of the dip.
- **Steps.**
  1. List two batteries under `devices`, with one `tcp://` url and units 1 and 2, the map `sunspec-124`, and a sensor of their own. Sell both.
  2. Once they are armed, let the gateway stop answering for unit 2. Play a step to 49.6 Hz 20 ms later.

  If unit 2 goes on answering, unit 1 gives power after 0.08 s. It is also in time if unit 2 has been silent for a second, and so is not commanded.
- **Promise.** 1. The manual lets devices share a line.
- **Cause.** Each unanswered request holds `line.mu` for 400 ms, and the units take turns. A command is about four requests, so it waits four times. A read waits as often, which can pass `silenceTimeout`.
  The silent unit is asked seldom only after `deadAfter`, which is 12 s. By reading, a hand-back for the owner waits in the same way.
- **Fix.** A unit that has held the line in vain is not asked for 0.2 s, if another has answered lately, and after each further try for 0.6 s. So a neighbour's command waits once, and not four times.
- **What failed.** Giving way only once another had answered *since*. The silent unit then got two tries in a row, and power came after 0.88 s.
- **Not taken.** A pause of a second from the first timeout. One lost request would then make that unit's own response late.
- **Cost.** On a shared line one lost request costs its unit 0.6 s, and not 0.4 s. The one wait of up to 0.4 s remains, which a neighbour with less to spare than that still feels.
- **Test.** `modbus.TestAUnitThatFallsSilentMakesNoOtherLate`.
