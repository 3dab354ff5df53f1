# S725: a fifth sign-in ends the first session

Open.

- **Found by** a tester of homes and clients, on real processes.
- **Symptom.** One person signed in five times in a little over a minute. The first session then got 401 at every node. The audit log had only the new sign-in. The console keeps a session for each tab, and its guide says that one lasts 12 hours.
- **Cause.** `fleet.State.signIn` keeps four sessions for each person, on purpose. No guide says so.
- **Marked test.** `fleet.TestASessionOutlastsFourLaterSignIns` shows it.
