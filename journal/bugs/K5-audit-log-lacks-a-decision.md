# K5: the audit log lacked a confirmed decision

Fixed.

- **Found by.** Known from reading, and then shown on real processes by a tester of suspected bugs.
- **Symptom.** `cluster decide` was confirmed, and its three nodes lost power. The audit log never had it.
- **Cause.** The line waited for a quorum in memory. So did that of `cluster skip`.
- **Fix.** A node syncs it to `notes.json` before it acts on a decision, or confirms a skip, and offers it again after a restart.
- **Cost.** A node that cannot write refuses the decision.
- **Unchanged.** The leader still takes a line only from two peers, so that one stolen node cannot write in the authority's name. An enrolment's second entry can still be lost, but its first is committed with the change itself.
- **Test.** `apiserver.TestADecisionReachesTheAuditLogThoughItsNodesRestartAtOnce`.
- **Attacked.** On real processes: two decisions, each followed by a power cut, and then two disks from before their lines were written. Each decision is in the log once.
