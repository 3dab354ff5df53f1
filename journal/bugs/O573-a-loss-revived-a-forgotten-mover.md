# O573: a shard's loss revived a mover whose name had been erased

Fixed, with what was left too: [the annals](../annals.md) keep every parcel and every enrolment. The rest of this page is from before that.

*Then:* Fixed.

- **Found by.** A tester of the fixes to restores and losses, on real processes.
- **Symptom.** A home was moved, revoked and forgotten, and its new shard then lost those entries. The home came back with no name, and was given plans, until `device confirm --audit`.
- **Cause.** To erase the name, [K1](K1-a-shards-loss-undoes-a-revocation.md)'s fix dropped the home's whole parcel from the kept orders. The repeated revocation found nobody, and the move was then finished again from the old shard's parcel.
- **Fix.** The parcel stays, without its name and tags.
- **Left.** By reading, the same happens if the bound on kept arrivals has dropped the parcel. A forgotten home's lost enrolment is not repeated, so nothing refuses it if it is enrolled again. `device confirm --audit` revokes the first, and names the second.
- **Test.** `apiserver.TestAShardsAcceptedLossRevivesNoMoverWhoseNameWasErased`.
