# O408: `device forget` misses statements from before an upgrade

Open. No time yet.

- **Found by** a tester of the operator's tools.
- **Symptom.** The cluster still served the name in those statements, and in new files of `pay`.
- **Cause,** as read. `Server.stored` and `copyEnergy` pass the stored `records.csv` on as it is.
- **Test.** `apiserver.TestAForgottenNameIsNotServedFromAStatementFromBeforeAnUpgrade` is expected to fail.
