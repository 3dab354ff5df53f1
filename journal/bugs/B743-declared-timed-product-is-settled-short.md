# B743: a timed product that is declared after a restore makes no timed event

Open. It still shows at 98785e8f.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** A row of `nordic-ffr` was booked after the backup, and a dip in it was an event of 34.8 s and 3.04 MJ. After the restore, the declaration and the import, it had 5.1 s and 1.09 MJ, and closed with no caveat.
- **Cause.** `Books.declare` changes no watch, and `watchesBy` goes by the schedules alone. `Revision.Limit` then cut each record to the short event.
- **Test.** None yet.
