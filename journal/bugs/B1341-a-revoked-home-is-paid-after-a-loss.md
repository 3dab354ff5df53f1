# B1341: after a loss, revoked homes are paid for later dips

Fixed, also for a home that was first revoked again by hand: the earliest date in the forgotten time wins. With no date, its record says `revocation_undated`. See [the annals](../annals.md), and `apiserver.TestAHomeThatIsRevokedAgainByHandKeepsItsFirstDate`. The rest of this page is from before that.

*Then:* Fixed.

- **Found by** a tester of the operator's tools, on five real nodes.
- **Symptom.** Ten homes were revoked 30 s before a dip, and went on following their fallbacks. The three disks that had the revocations were lost. After `cluster decide` or `recover`, and `device confirm --audit`, the ten had records with 3.2 kJ, and the statement closed.
- **Cause.** Homes resend their reports as soon as the cluster is up. `device confirm` then revoked them under the present time, and dropped that of the audit log's entry.
- **Fix.** It gives the entry's time. A shard takes that date if it lies in a time that the shard has forgotten, as it does for an order that the fleet group repeats ([B1003](B1003-a-loss-misdates-moves-and-revocations.md)).
- **Test.** `apiserver.TestARevocationThatIsMadeAgainKeepsItsDateIfThatWasForgotten`. The tester's script passes.
- **Cost.** A home that is revoked again by hand, or before an upgrade is committed, has the date of the repeat. Leave it out of the statement.
- **Attacked.** The control passes, and so does the case with `recover`. After `call-homes`, homes that were revoked before a dip had no record, and one that was revoked after it kept its own. A loss in the fleet group alone was not played.
