# A cluster file's numbers were misread

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** `fallback_percent: 0.5` was read as 0, and `mw: 072` as 58. `silence: 720h` made a first entry that no shard could decode.
- **Cause.** The YAML library cuts off fractions and reads a leading zero as octal. The envelope's times had no upper limit.
- **Fix.** Cluster, contract and agent files are refused, with the place, for a fraction where a whole number is wanted, for a leading zero, and for text such as `password: 0123` that would be changed. An envelope's times are at most a week.
- **Tests.** `yamlfile.TestAMistakeIsPlacedAndPutInTheFilesTerms`, `bootstrap.TestAClusterFilesNumbersAreTakenAsWrittenOrRefused` and `TestAClusterFileThatIsTakenGivesAnAssignmentThatDecodes`, which failed before.
- **Run again.** The last two are the review's cases.
- **Cost.** Such files must be put right.
- **Attacked.** A tester of this fix gave the real `prearm init` 34 odd numbers: quoted, tagged, anchored, signed, in other bases and out of range. Each was refused or read as written, but for a share under 1 W, which is 0.
