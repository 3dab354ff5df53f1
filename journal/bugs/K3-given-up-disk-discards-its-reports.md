# K3: a disk that was given up discarded its reports

Fixed.

- **Found by.** A reader of the guides, which admitted it.
- **Symptom.** A lost disk that came back was emptied, with saved reports of which it had the only copy.
- **Cause.** Such a seat was refilled like one whose state is corrupt, and only a forgotten shard was set aside.
- **Fix.** A shard's seat is set aside whenever a loss gives it up, or it has moved away without hearing of the loss. The copy is now streamed to its file, since it can hold 13 months of reports. [K2](K2-salvaged-reports-reach-no-statement.md) brings them back.
- **Not chosen.** Keeping only the entries after the kept log's end. The logs can part earlier than that, and after two losses nobody knows where.
- **Cost.** The room for a second copy. A node that lacks it stops, and deletes nothing. The fleet group's seat is still discarded: it has no reports.
- **Test.** `apiserver.TestADiskThatWasGivenUpKeepsTheReportsThatOnlyItHolds`.
- **Attacked.** A disk that came back kept all of its reports. After a later restore, sound seats were set aside too: [O571](O571-every-moved-seat-was-set-aside.md). A full disk was not tried.
