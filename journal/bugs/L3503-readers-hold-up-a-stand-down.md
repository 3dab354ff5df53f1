# L3503: readers of earnings hold up a stand-down

- **Status.** Open
- **Found by** a tester of the limits, on five real nodes of 0.3.0, in two runs of two.
- **Symptom.** Declare a month of quarter-hours in nine regions. Have 160 clients read homes' earnings with one `read` token, and run `prearm disarm`. It comes into force after 12.8 s, against 0.8 s with no readers, and the command had not returned after 43 s.
- **Cause.** `fleetserver.handleStateQuery` works out and encodes `Books.Month` for each call, under the lock that entries need. `History.overruled` scans all declarations for each stretch.
- **Proposed fix.** Share one `Month` among callers, encode outside the lock, let entries go first, and index the declarations.
- **Test.** None shows it yet.
