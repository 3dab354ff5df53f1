# R4003: a shard's loss took past revenue, with no caveat

- **Status.** Mended.
- **Who found it.** A tester of the leads, on real processes.
- **How it showed.** A shard lost a minute, and the fleet group nothing. Past revenue fell from 244 to 31 EUR, and no file of `pay` said `forgotten`.
- **Cause.** A month knew only of the fleet group's gaps.
- **Fix.** A shard gives its lost times with its floors. An hour is `forgotten` if its region is short in such a time, whether the loss is its own or that of a region that could have covered for it.
  FCR-N's books and those for dips now get the times from one function, `Book.LostOn`.
- **Test.** `TestPaySaysThatAShardHasForgottenWhatItHeld`.
- **Cost.** None to speak of. The revenue itself does not come back, since the entries that showed what was held were on the lost disks alone.
