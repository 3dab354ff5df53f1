# O165: after bulk work, a repeated contract undid a later one

- **Status.** Mended, in two steps.
- **Found by** a tester of the HTTP API, on real processes.
- **Symptom.** A named change set 300 kW, and another then set 200 kW. 2,100 devices were suspended, in 65 s. A repeat of the first change then set 300 kW again.
- **Cause.** The log remembered the last 2,048 outcomes, of whatever kind.
- **Fix.** It also remembers the last 128 of each kind: contracts, tokens, suspensions and so on. Rotations count with enrolments and revocations.
- **Test.** `fleet.TestBulkWorkDoesNotLetARepeatedContractUndoALaterOne` fails without the fix.
- **Run again.** The tester's script, once, on real processes: the contract stayed at 200 kW.
- **Cost.** A new field in the fleet group's snapshot, which may have up to 128 more outcomes of each kind.
- **Attacked.** Only by reading. Nothing was found beyond what is left.

## Many changes of the same kind

- **Cause.** The state's memory must have a bound, and a name does not say how old it is. So a repeat was taken as new after 2,048 changes, if 128 of them were of its kind.
- **Fix.** The fleet group's history, which is on disk and is never pruned, files each command that was carried out under its id too. The leader looks there before it proposes one, and for a repeat it commits an entry that changes nothing.
- **Tests.** `apiserver.TestARepeatUndoesNothingHoweverManyChangesOfItsKindCameBetween` and `TestAResumptionThatIsSentAgainAfterBulkWorkLiftsNoLaterSuspension` fail without the fix.
  The first replaces the test of that name in `fleet`, which had the state alone, and so could never pass. It makes as many changes, through the API of five nodes, and restarts the leader too. This step was not played on real processes.
- **Cost.** One more key in the history for each change, and a look there before each. A suspension that changes nothing now takes a small block.
  A suspension or resumption that is repeated so late has lost its turn, and gets a 503 that asks for a new name. A refusal is not filed, so a change that was refused that long ago is judged afresh.

The newest change here, made after 5a52152, has not been attacked. It was not run again on real processes.
