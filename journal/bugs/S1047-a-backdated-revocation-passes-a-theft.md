# S1047: a forged revocation that is backdated passes `--stolen-since`

Open.

- **Found by** a tester of [S754](S754-confirm-repeats-revocations-from-after-a-theft.md)'s fix, on real processes, in two runs of two. As there, the entry was appended to a copy of the audit log. No node served it.
- **Symptom.** The forged entry was dated one second before the theft, and after the log's last true entry. `prearm restore --stolen-since` carried it out, and the home was revoked for good. Dated one second after the theft, it was only named.
- **Cause.** `firstSince` believes each entry's own time, which its forger chooses.
- **Not tried.** `checkAudited` dates a backup in the same way.
- **Test.** `cli.TestARestoreRepeatsNoRevocationThatAThiefBackdated` is marked.
