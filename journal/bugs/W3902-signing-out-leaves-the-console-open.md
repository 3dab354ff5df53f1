# W3902, W3911: the console keeps a token that it should have dropped

- **Status.** Open
- **Found by** a tester of the console, in Chromium, on real nodes of 0.3.0.
- **Symptom.** W3902: sign in at one node, pause it, and sign in at another by the banner. Resume the first, sign out, and go back. The console is still open. After such a failover, a revoked reader silently became an earlier user with the role `operate`. W3911: paste a `#token=` link into a tab that already shows the console. Nothing happens, and the secret stays in the address bar.
- **Cause.** `session.end` clears only its own origin. The link is read only when the page loads.
- **Proposed fix.** End every sign-in of the tab, and read the link whenever the fragment changes.
- **Test.** None shows these yet.
