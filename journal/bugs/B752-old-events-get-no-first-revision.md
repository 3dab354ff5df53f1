# B752: the oldest of many events get no first revision

Fixed.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** A recording with 300 dips was imported. After 33 minutes, 44 events had no revision. With 200 dips, all had one.
- **Cause.** `Server.settleDue` looks only at the newest 256 events, settled or not.
- **Fix.** The leader pages through every event.
- **Test.** `apiserver.TestTheOldestOfManyEventsIsSettledUnaskedToo`, a long test.
- **Cost.** One bare listing for each 256 events, every ten minutes.
