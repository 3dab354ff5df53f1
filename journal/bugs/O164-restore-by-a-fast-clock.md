# O164: a restore by a fast clock outranks later ones

- **Status.** Fixed. With an older `authority.json`, or after a theft, it takes [O5](O5-superseded-restore.md)'s command.
- **Found by** a reader of the code. The test confirms the serials; it was not played with homes.
- **Symptom.** A restore is made on a machine whose clock is a day fast. An hour later a backup from before it is restored, by a true clock. Its directory has a lower serial, so homes refuse it, as in [O5](O5-superseded-restore.md). To restore again does not help until the day has passed.
  A declared theft takes its serial from that clock too.
- **Cause.** The serial must be above all that were signed since the backup. The backup does not know those, so the time stands in for them.
- **Fix.** The authority's file keeps the serial with which its cluster began, and a restore goes above that too.
- **Test.** `bootstrap.TestARestoreDisplacesTheOneThatWroteItsAuthority` fails without the fix. It compares serials, and was not played with homes.
- **Cost.** The authority's file has a new field.
- **What that left.** A copy of the file from before the fast restore knows nothing of it, and a declared theft writes no file. Until true time has caught up, two restores from one file get the same serial, so give each the file of the last.
  A marked test compared two such serials, which nothing off line can mend. `virtual.TestHomesComeBackFromARestoreThatWasMadeByAFastClock` takes its place, with homes and the command.
- **Why the older file cannot be helped.** By reasoning only. The second restore runs off line, and its backup, file and clock are the same whether or not the first was made, and however fast that clock was. No serial that it picks is above them all.
  Nor can the first be refused: it has no second clock, and a backup of any age is valid. A theft is declared to a running cluster, whose clock could be asked. That was not built, since a thief could then put off his own removal by lying about the time.
- **Attacked.** By reading, which found nothing. Then on five real nodes with 300 homes, once each, with the fast clock imitated by a `founded` a day ahead. The homes followed the fast restore, and then a second one from its file.
  With a theft declared between the two they did not: that is [O200](O200-theft-after-a-fast-restore.md). The open part was not played.
- **Two attempts at the open part.** Neither is in the product.
  - *The machine remembers:* [`highest-serial`](../../experiments/variants/highest-serial.patch). Each founding, restore or theft goes above the highest serial in a file among the user's settings. The open test passes unchanged, but only because it makes both restores on one machine.
    With two machines the serials are 946,771,200,000 and then 946,688,400,000, as without it. A restore often follows the loss of machines, so that is the case that matters. And one fast clock would put every later fleet of that user ahead, through a file that nobody named.
  - *The home disregards the order:* [`unseen-cluster`](../../experiments/variants/unseen-cluster.patch). A home's client that holds serial 9 then follows a restore with serial 5. It cannot pass the open test, which compares serials. It is not safe: see [O5](O5-superseded-restore.md).
