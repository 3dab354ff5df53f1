# S754: confirming the roster repeats revocations from after a theft

Open.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** A forged revocation was appended to a copy of the audit log, as a stolen node could serve it. `prearm restore --stolen-since` only named it. The guide's next step, `prearm device confirm --audit`, revoked that home for good.
- **Cause.** `session.revokeAgain` takes every entry. Only the restore knows the time of the theft.
- **Test.** None yet.
