# O405: an older format's backup revived revoked devices

Fixed.

- **Found by.** A tester of the operator's tools.
- **Symptom.** After `restore --audit` of a backup in format 1, a revoked device was armed. `device confirm` and `token confirm` failed, and said to run them again.
- **Cause.** The bridge restores such a backup, and its `--audit` only checked that the log names it.
- **Fix.** The bridge's patch repeats the revocations. That is no rule of a running cluster, so it may differ from the release. The two commands say that the upgrade must be committed first.
- **Not chosen.** Having `device confirm` speak format 1. The device would be served until then, with no warning.
- **Test.** The end of `scripts/upgrade twice`.
- **Attacked.** Backups of all three formats were restored on real processes, after revocations in the newest. Every device stayed revoked.
