# O91: a suspension or resumption took effect with no line in the audit log

- **Status.** Mended.
- **Found by** a tester of the operator's tools, on real processes with no fault.
- **Symptom.** Two operators gave opposite orders for one device within 20 ms. Both succeeded, and for 23 of 60 devices the audit log's last word was the opposite of the device's state.
- **Cause.** The line was left out if the device, as read beforehand, was already so. The other order could still be on its way. And the shard put orders in the turn that their senders had seen, which was the same for both.
- **Fix.** The shard now obeys in the order of the fleet group's log ([O65](O65-change-carried-out-twice.md)). The reading says which order the shard had last obeyed, and the log leaves the line out only if it has no later one for that device.
- **Test.** `apiserver.TestTheAuditLogsLastWordOnASuspensionIsTrue` fails without it.
- **Run again.** The tester's script, on real processes: 0 of 60 differ.
- **Cost.** A command and a shard's view of a device each have a new field. An order that changes nothing may be audited, as after a new epoch.
- **Attacked.** The first case was run again on real processes: 0 of 60 differ. The rule for leaving a line out was read against failed second steps, thefts and new epochs. Nothing was found.
