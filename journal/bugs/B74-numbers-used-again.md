# Events' and revisions' numbers were used again after a restore

Fixed. After a restore a revision's name ends in its digest, and it can be read and closed by that name (`apiserver.TestAForgottenRevisionsNameClosesNoOther`). Its number is only its place in the list. The rest of this page is from before that.

- **Status.** Fixed. After a restore or a loss, a revision's name, and its files' names, end in a hash of when and from what it was made. Its number is still its place. See [forgotten time](../forgotten-time.md). The rest of this page is from before that.
- **Earlier status.** Mended for events. Open for the revisions of an event that the backup has.
- **Found by** reading, after a tester of the operator's tools saw a forgotten revision's series served for a new one.
- **Symptom.** After a restore, the next dip got the number of one that was forgotten. An exclusion that was made again from the old audit log went to that other dip, and its files had the names and the `event` of files that were already downloaded.
  By reading, `settle --exports` could also take the forgotten event's file from an export. The books' own exclusions were never wrong, since they go back with the numbers.
- **Cause.** The last number is in the books, which go back.
- **Fix.** A restore, or an accepted loss in the fleet group, skips a thousand numbers for each second that is forgotten, and over a thousand more. So two restores of one backup differ too. A forgotten number is refused, with the reason.
- **Test.** `fleet.TestNoEventGetsTheNumberOfOneThatWasForgotten` fails without the fix. One older test now asks for its event's number, and no longer takes it to be 1.
- **Run again.** On real processes, event 1 was forgotten, and the next was 37001. Leaving a home out of event 1 was refused; before the fix it was done.
- **Cost.** Numbers are long after a restore: eight digits, for a backup that is a day old. A dip that is imported again has a new number. If the wall clocks are behind the backup's, two restores of it still share numbers.
- **Open.** A revision's number is its place in its event's list, in the books, the API and the clients alike. Making it skip works, but breaks any client that takes the number for the place, and has not been adopted: the promise check is such a client, and then found promise 27 broken, "a revision is missing". So a revision that was made after the backup can share its number with a new one of the same dip. `made` tells them apart.
  `fleet.TestNoRevisionGetsTheNumberOfOneThatWasForgotten` is expected to fail.
- **Attacked.** On real processes, three restores of two backups, and an accepted loss under a live meter, gave each new event a new number, and a forgotten one was refused. The console was only read: it takes any number.
  Reading found [B75](B75-two-backups-shared-numbers.md) and [B76](B76-refused-command-hid-forgotten-time.md).
- **Tried, and not shown.** Two restores of one backup, by clocks an hour slow, shared no event's number.
