# C940: a report that was sent again was taken for another dip

Fixed.

- **Found by** the replay of kept schedules: `TestProductSchedules/1604303`, under order 3.
- **Symptom.** Three nodes were down as a dip ended. The north then had about 80% of a new static share, though no static response was running. Other orders were as short, but were excused for a few seconds longer.
- **Cause.** The ledger takes a report from a home that it did not know to be in a dip as a sign of one that it missed, and keeps room for the home's present plans. After the outage homes sent the same report many times. So 15 kW of the south's static plans were counted as responses for a minute.
- **Fix.** An account remembers the last request's newest report, and only another counts.
- **Cost.** Two bytes of an account. A missed dip whose report waits behind two or more requests' worth of older ones is noticed with the second of those.
- **Test.** `ledger.TestAReportThatIsSentAgainIsNoSignOfAnotherDip` fails without the fix. The schedule passes under orders 1 to 6.
