# O3203: a saved contract kept a thief's cut, groups and prices

- **Status.** Mended
- **Found by** a tester who followed the guide for a stolen token.
- **Symptom.** After `contract set contract.yaml --overwrite`, the thief's cut of 100% stayed. Homes got 0.01 EUR where 8.33 was due.
- **Cause.** `contract show` prints no line for a cut, a group or a price that there is not, and what a file leaves out stays.
- **Fix.** Under `--overwrite`, a whole file from `contract show`, which its `based_on` marks, says by its silence that there is none. Any other file still changes only what it names.
- **Test.** `cli.TestOverwritingWithAShownContractUndoesALaterCutGroupAndPrice`.
- **Cost.** A file from which `based_on` was deleted must name them. A declaration cannot correct the groups of the thief's time.
- **Rejected.** To print every absent value. That would not mend the files that operators have already saved.
