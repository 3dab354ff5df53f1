# L3504: three small bookings can exhaust every node

- **Status.** Open
- **Found by** a tester of the limits, on five real nodes of 0.3.0, in two runs of two.
- **Symptom.** Give each of 149 regions a sale of one week, at 32 prices. Book that week's quarter-hours in one region, and then lower one of them. All five nodes pass 4 GiB. With 100 regions the fleet config had 59 MB, and `disarm` took 20 s. Nine regions peaked at 0.8 GB.
- **Cause.** `contract.Block.piece` copies every region's price into each piece, and the schedule has no bound in bytes. It is copied again into proposals, entries, the audit log and offers.
- **Proposed fix.** Store the price of a sale that is cut into pieces once, and refuse a schedule over a stated size before it is proposed.
- **Test.** None shows it yet.
