# O1344: until an upgrade is committed, some old commands fail

Fixed.

- **Found by** a tester of the operator's tools, on five real nodes at 1a9a2174, once from each release.
- **Symptom.** The nodes and the operator's `prearm` were upgraded together, as the changelog says. Until the commit, `meter import` ended with "query.dry_run: unknown query parameter".
  From 7561ec7a, `device revoke`, `revoke-list`, `strays`, `settle --all-before` and `contract declare` failed too. The guide says that only new commands wait for the commit.
- **Cause.** The client sent query parameters that a bridge does not know: `dry_run`, `signature`, and those for pages of events and strays.
- **Fix.** If one is refused as unknown, the client asks as the release did. Any other such refusal names the commit as the remedy.
- **Test.** `client.TestAReleasesCallsWorkBeforeAnUpgradeIsCommitted`.
- **What is left.** A bridge keeps its release's rules. It may take the start of a long recording whose end it refuses, and format 1 cannot tell a device that it is revoked. The command says so in each case.
  `revoke-list` and `contract declare` still need format 1 to be left first.
- **Attacked** by reading, and by the script from each release, on five real nodes. Nothing was found.
