# O165: after bulk work, a repeated contract undid a later one

- **Status.** Mended for work of other kinds. **Open** after many changes of the same kind.
- **Found by** a tester of the HTTP API, on real processes.
- **Symptom.** A named change set 300 kW, and another then set 200 kW. 2,100 devices were suspended, in 65 s. A repeat of the first change then set 300 kW again.
- **Cause.** The log remembered the last 2,048 outcomes, of whatever kind.
- **Fix.** It also remembers the last 128 of each kind: contracts, tokens, suspensions and so on. Rotations count with enrolments and revocations.
- **Test.** `fleet.TestBulkWorkDoesNotLetARepeatedContractUndoALaterOne` fails without the fix.
- **Run again.** The tester's script, once, on real processes: the contract stayed at 200 kW.
- **Cost.** A new field in the fleet group's snapshot, which may have up to 128 more outcomes of each kind.
- **What is left.** The memory must have a bound, and a name does not say how old it is. So a repeat is taken as new after 2,048 changes, if 128 of them were of its kind. `fleet.TestARepeatUndoesNothingHoweverManyChangesOfItsKindCameBetween` is expected to fail.
- **Attacked.** Only by reading. Nothing was found beyond what is left.
