# Correcting the meter dropped an event's exclusions

- **Status.** Mended.
- **Found by** a tester of the operator's tools, on real processes.
- **Symptom.** A home was left out of an event. The guide's cure for a meter that was 40 s slow gave the dip a new number, and the home was paid in the closed statement. A merge of two events did the same.
- **Cause.** Exclusions were kept by the event's number, and stayed with a number that was withdrawn.
- **Fix.** They go to every event that theirs has merged or split into. If a replacement withdraws as many events as it shows, those are paired in order. Any other that would withdraw an event with exclusions is refused, and changes nothing.
- **Tests.** `fleet.TestAnExclusionFollowsItsDipToTheTrueTime`, `TestAnExclusionOutlastsAMergeAndASplit` and `TestAnEventIsNotErasedFromUnderItsExclusions`, which failed before.
  Since B28's third fix the first two are `TestADipIsNotMovedFromUnderItsExclusions` and `TestAnExclusionOutlastsAMergeAndIsNotDroppedByASplit`, and want the replacement refused.
- **Run again.** The tester's script passes: the home is `excluded`.
- **Cost.** Such a replacement is first tried on a copy of the trace. To erase a false event, its devices must first be put back. A merged event can leave out more than 5,000 devices.
- **Attacked.** On real nodes, with two dips: right for a meter that is 40 s slow, and wrong for one as slow as the dips are apart. That is [B28](B28-exclusion-went-to-another-dip.md), which another tester also found.
