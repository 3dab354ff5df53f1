# O1344: until an upgrade is committed, some old commands fail

Open. No fix has been tried.

- **Found by** a tester of the operator's tools, on five real nodes at 1a9a2174, once from each release.
- **Symptom.** The nodes and the operator's `prearm` were upgraded together, as the changelog says. Until the commit, `meter import` ended with "query.dry_run: unknown query parameter".
  From 7561ec7a, `device revoke`, `revoke-list`, `strays`, `settle --all-before` and `contract declare` failed too. The guide says that only new commands wait for the commit.
- **Cause.** `Client.ImportMeter` always sends `dry_run`, which neither bridge knows. The others send parameters, or call routes, that format 1 lacks. Only a 404 and `orUncommitted` name the remedy.
- **Test.** None in this tree.
