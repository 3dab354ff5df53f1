# S725: a fifth sign-in ends the first session

Fixed.

- **Found by** a tester of homes and clients, on real processes.
- **Symptom.** One person signed in five times in a little over a minute. The first session then got 401 at every node. The audit log had only the new sign-in. The console keeps a session for each tab, and its guide says that one lasts 12 hours.
- **Cause.** `fleet.State.signIn` kept four sessions for each person, so that nobody could push out the others'. No guide said so.
- **Fix.** That bound is gone. A session ends early only when all 256 are taken, and it is then the oldest of whoever has most. The guide says so.
- **Test.** `fleet.TestASessionOutlastsFourLaterSignIns` passes with only its mark taken off. `TestSessionsAreBoundedAndEndWithTheTokensOrTheProvider` now expects 256 sessions after one person's 512 sign-ins, in place of five.
- **Cost.** One person can fill the fleet config with 256 sessions in about an hour.
