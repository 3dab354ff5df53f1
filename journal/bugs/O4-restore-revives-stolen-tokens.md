# O4: a restore after a theft revived the stolen tokens

- **Status.** Mended. Found by the review of 4872d94.
- **Symptom.** `restore --stolen-since` brought back the token that the guide's step before it had revoked.
- **Cause.** It kept the backup's tokens, and only printed a reminder.
- **Fix.** It ends them all. The only token is the one in the new profile.
- **Test.** `cli.TestARestoreAfterATheftDoesNotBringBackTheStolenTokens` fails with the fix taken out.
- **Run again.** The review's test passes.
- **Cost.** The meter, Prometheus and each operator need a new token after such a restore.
- **Attacked.** By reading, and by the review's test, which passes. Nothing was found.
