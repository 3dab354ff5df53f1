# U1432: an alarm could not be acknowledged until an upgrade was committed

Fixed. No release has it.

- **Found by** a tester of [U1401](U1401-a-worse-alarm-was-acknowledged-unseen.md)'s fix, with the new `prearm` and five real nodes of 01cbffce.
- **Symptom.** `prearm alarms ack` ended with "query.severity: unknown query parameter". With new nodes it worked.
- **Cause.** `Client.Acknowledge` always sent `severity`, which no release knows. [O1344](O1344-commands-fail-before-the-commit.md) is of the same kind.
- **Fix.** If that is refused as unknown, it asks again without it.
- **Test.** `client.TestAnAlarmCanBeAcknowledgedBeforeAnUpgradeIsCommitted`, which failed before. The script passes too.
- **Cost.** Until the commit, an alarm that has just got worse can be acknowledged unseen, as in the release.
