# K93: an accepted loss let a stolen node back in

Fixed where a copy of the audit log exists: `cluster decide --audit` has the nodes refuse the thief before they go on, and then replaces it. With no copy no fix exists, by the proof under *Left*, and the command says so (`cli.TestADecisionSaysWhatItCannotKnow`). The test has lost its mark. The rest of this page is from before that. [Some of it is still open](#still-open).

*Then:* Fixed from `device confirm` on. No fix exists for the time before.

- **Found by.** Known from reading, and then shown on real processes by a tester of suspected bugs.
- **Symptom.** The stolen node rejoined and was refilled, though `device confirm` had been given the audit log with its replacement.
- **Cause.** That command repeated only devices' revocations.
- **Fix.** It first repeats each theft: it replaces the node if that is a member, and otherwise tells the homes if only the news was lost. The node is known by its id, since a successor often has its name. A theft from before a restore is passed over, as that node cannot join the new cluster.
- **Cost.** The audit log lacks the successor's addresses, so its place is empty until the operator replaces it once more.
- **Left.** Until `device confirm` the node can rejoin. Take two histories that part after the kept disks were last written: in one the node is stolen and replaced, and in the other it is honest.
  The kept disks are the same in both, and the thief can act as the honest node does. So the cluster admits it in both or in neither. To admit no node until the roster is confirmed would leave none to take the decision, or the confirmation.
  Only word from outside tells the two apart, which is the audit log. `apiserver.TestAStolenNodeIsNoMemberOnceALossIsAccepted` is expected to fail.
- **Test.** `apiserver.TestAStolenNodeThatALossLetsBackInIsShutOutByTheAuditLog`.
- **Attacked.** Two thefts in one forgotten time were both shut out, and confirming again changed nothing. `directory_superseded` was still shown 20 s later, though every home had a plan: a gateway remembers such a hello for a minute. A piped authority broke: [O570](O570-confirm-reads-a-piped-authority-twice.md).

## Still open

With no copy of the audit log, an accepted loss lets a stolen node rejoin. The proof above overlooks `authority.json`, in which replacements could be noted. `apiserver.TestAStolenNodeStaysOutAfterALossThoughNoAuditLogWasKept` shows it, and is marked as expected to fail.
