# O3202: a newer copy's removals were ignored

- **Status.** Mended.
- **Who found it.** A tester of the operator's tools, on real processes.
- **How it showed.** Two copies of the audit log were confirmed, the oldest first, as the guide says. A customer who had left was in service, and one who had returned was removed. Running it again did not help.
- **Cause.** A replay leaves alone a device of which the cluster's own log has a later word. The first replay had just written one, dated now.
- **Fix.** A replayed removal is audited "as of" the time of its copy's last word, as a replayed move is. Both logs are read by one function, `lastWords`, which goes by that time. Only the authority may give it.
  One time serves the whole copy, so a replay is still one change for each thousand devices.
- **Test.** `TestCopiesOfTheAuditLogMayBeReplayedInAnyOrder`.
- **Cost.** The API has one more field. A cluster that is still in format 4 does not know it, and replays as the release did, so commit the upgrade first, as the guide says.
