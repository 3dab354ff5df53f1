# S1047: a forged revocation that is backdated passes `--stolen-since`

Fixed for a copy that followed the log. For any other it cannot be known, and that is said: a copy notes when it got each entry, and `--stolen-since` names as unvouched each revocation that it may have got from the thief (`cli.TestARestoreSaysWhichRevocationsAThiefMayHaveBackdated`). The rest of this page is from before that. [Some of it is still open](#still-open).

*Then:* Fixed for a copy that `prearm audit copy --follow` kept. Open for any other, where no fix is possible.

- **Found by** a tester of [S754](S754-confirm-repeats-revocations-from-after-a-theft.md)'s fix, on real processes, in two runs of two. As there, the entry was appended to a copy of the audit log. No node served it.
- **Symptom.** The forged entry was dated one second before the theft, and after the log's last true entry. `prearm restore --stolen-since` carried it out, and the home was revoked for good. Dated one second after the theft, it was only named.
- **Cause.** `firstSince` believes each entry's own time, which its forger chooses.
- **Fix.** A copy that follows the log notes with each entry when the log was last seen without it, by its own clock. `--stolen-since` dates an entry, and a backup, no earlier than that.
- **Cost.** About 45 bytes for each followed entry. If the copier's clock is fast, true revocations from that long before the theft are only named.
- **Why the rest stays.** Take a copy that was last brought up to date before the theft, and again after it. In one history the operator revokes a home just before the theft. In another the thief serves the same entry. The copies are the same, byte for byte, and the log's entries are not signed.
- **What was weighed.** To doubt every entry that was copied after the theft would refuse the forgery. But a home that was truly revoked before it would come back, which `cli.TestConfirmingTheRosterRepeatsNoRevocationFromAfterATheft` forbids.
- **Tests.** `cli.TestARestoreRepeatsNoBackdatedRevocationFromACopyThatFollowedTheLog`. For the rest, `TestARestoreRepeatsNoRevocationThatAThiefBackdated` is marked.
- **Attacked** by reading only. Nothing was found.

## Still open

A restore obeys a forged revocation that is dated before the theft. The authority could sign such entries. No test is marked for it yet.
