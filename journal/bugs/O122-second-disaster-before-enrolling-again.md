# O122: a second restore or loss left homes that were enrolled again without a record

- **Status.** Mended.
- **Found by** a tester of the operator's tools, on real processes, at 46d38d0.
- **Symptom.** 150 of 300 homes were enrolled after the backup. The restored cluster was restored again, or accepted a loss, before `device enroll --held`. Half of the homes were off line. A dip since the first backup had 225 records, and its statement closed.
- **Cause.** Each restore or loss overwrote the time from which such homes count as members ([B71](B71-enrolled-again-and-no-record.md)).
- **Fix.** The shard keeps the first. It cannot know when the last forgotten home has been enrolled again.
- **Test.** `shard.TestASecondDisasterLeavesAHomeThatIsEnrolledAgainAMemberSinceTheFirst` fails without it, in all four orders.
- **Run again.** The tester's script gives 300 records in both of its cases.
- **Cost.** B71's open part is wider. A home that is enrolled with `--held` has a record, with no energy, in every revision made from then on of any event since the shard's first restore or loss, however long ago. An outvoted leader counts as a loss.
- **Attacked.** Only by reading the change, briefly. Nothing was found.
