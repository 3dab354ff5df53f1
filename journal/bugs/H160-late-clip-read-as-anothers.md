# A setpoint that was clipped and shown late was taken for another's

- **Status.** Mended, but for [H181](H181-late-clip-still-read-as-anothers.md). The fix caused [H180](H180-lost-write-read-as-a-late-one.md), which is mended, and those two changed how an inverter is known to be late.
- **Found by** a tester of the fix of [H134](H134-late-registers-read-as-a-takeover.md). [H16](H16-anothers-command-written-over.md) had named the lost response as a cost.
- **Symptom.** An inverter showed each write after 0.2 s, and had come to clip 5 kW to 4 kW since its probe. Its agent gave up the response and never released it, so an opt-out was not obeyed for 8 s. It was settled 98% short. Inverters that were only late, or only clipped, were sound.
- **Cause.** Only the first read after a command was taken for its result.
- **Fix.** Once such a read has shown no setpoint in force, the inverter is known to be late. Then a setpoint is ours too if it asks for a part of one of ours, and its timer has our length and began with ours.
- **Tests.** `sunspec.TestASetpointThatIsClippedAndShownLateIsOurs` fails without it. `TestOnlyWhatCouldBeALateClipIsTakenForOurs` is a guard.
- **Run again.** With real agents, one such battery gave 4 kW to the end and another obeyed its opt-out. Both were settled within 0.2%. H134's case passed again.
- **Cost.** At a late inverter, another controller's smaller command is written over if its timer is as long as ours, and it came within about 2 s of ours. The registers are the same as for a clip, as in [H56](H56-opt-out-after-a-restart.md).
  `TestASmallerCommandAtALateInverterIsNotWrittenOver` shows it, and is expected to fail under H56.
- **Attacked.** With real agents the first case passed again, and the cost showed. One lost write brought that cost to an inverter that is not late ([H180](H180-lost-write-read-as-a-late-one.md)).
  A clip to 0 W, or at an inverter that turns late in a response, was still taken for another's ([H181](H181-late-clip-still-read-as-anothers.md)).
