# K95: a guide's loop never ends on a wrong name

Fixed.

- **Found by** a reader of [the manual](../the-manual.md).
- **Symptom.** The commands for a restore or a disaster ran for ever if a token or a file had another name.
- **Cause.** They repeated a command until it succeeded, to wait for the cluster to start.
- **Fix.** Each gives up after 300 tries, and fails.
- **Tests.** `docs.TestNoGuideRepeatsAConfirmationForEver`. `deploy.TestTheOperatingGuideWorks` runs the commands.
