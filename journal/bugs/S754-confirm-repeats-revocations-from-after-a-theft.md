# S754: confirming the roster repeats revocations from after a theft

Fixed.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** A forged revocation was appended to a copy of the audit log, as a stolen node could serve it. `prearm restore --stolen-since` only named it. The guide's next step, `prearm device confirm --audit`, revoked that home for good.
- **Cause.** `session.revokeAgain` takes every entry. Only the restore knows the time of the theft.
- **Fix.** The restore records that time in the fleet config, and the API gives it as `stolen_since`. Both commands cut the copy there, and only name the later revocations. A copy of the restored cluster's own log is left whole.
- **Test.** `cli.TestConfirmingTheRosterRepeatsNoRevocationFromAfterATheft`.
- **Cost.** The operator must repeat any genuine revocation from after the theft.
- **Earlier formats.** A bridge restores those, and its config has no room for the time. But the directory tells of a theft from before the cluster began, which the old audit log does not record.
  `device confirm --audit` then refuses until it is given `--stolen-since`. `agent.TestUpgradeKeepsWhatCameAfterARestoredBackup` shows that with both releases' programs. A second theft that is declared before the roster is confirmed hides that sign.
