# B1323: a time zone of `Local` is that of the operator's machine

Fixed.

- **Found by** a tester of the clients and connectors, on real processes, at 1a9a2174. It breaks line 99.
- **Symptom.** In a Stockholm market, a row from 18:00 whose `time_zone` said `Local` was booked from 19:00, by a machine in UTC. With that cell empty it was booked from 18:00.
- **Cause.** `timetext.Zone` passes the text to `time.LoadLocation`. `PUT time-zone` refuses that name.
- **Fix.** One function, `timetext.Named`, reads a zone's name for the API and for files. It refuses `Local` and `localtime`.
- **Test.** Rows of `cli.TestEachCellOfAResultIsUsedOrRefused`, which failed before. The first case is now refused, and its control books as before.
- **Cost.** `--zone Local` is refused too. No page showed it.
- **Attacked.** A tester read the fix and played its script again, and found nothing.
