# B1323: a time zone of `Local` is that of the operator's machine

Open.

- **Found by** a tester of the clients and connectors, on real processes, at 1a9a2174. It breaks line 99.
- **Symptom.** In a Stockholm market, a row from 18:00 whose `time_zone` said `Local` was booked from 19:00, by a machine in UTC. With that cell empty it was booked from 18:00.
- **Cause.** `timetext.Zone` passes the text to `time.LoadLocation`. `PUT time-zone` refuses that name.
