# B251: saved reports were unplaced on starved nodes

- **Status.** Explained, as far as we can tell: the simulator ran seconds late. The first history was not kept.
- **Symptom.** At dfc10b37, `storm-field` at 0.4 of its size ran on a machine with a load of 130. The checker found saved reports that could be placed, whose records said `unplaced`.
- **Tried,** on real processes. In eight runs of 1,200 homes we stopped the nodes, the hosts, the meter or several of them for 0.2 to 2 s at a time, for up to 99% of the time.
  In two of 36,000 homes the nodes had a low priority on busy cores. No record was unplaced.
- **Guesses,** by reading. The meter drops a reading of a clock that takes over 0.9 s, so a node that is always slower dates nothing. Outside the simulator the meter goes on, and a later reading dates those reports.
  Or the readings were slow enough to make every date poor, and a starved host then gave reports whose length fitted no dip.
- **Tried,** in virtual time. Every node took 0.5, 0.85 or 1 s over every reading of its clock, with 150 homes and that scenario's dip. At 1 s the meter had no reading at all. Every promise was kept each time, since a lone dip is placed by its shape.
  So the first guess is not enough alone. What is left needs reports whose length or depth is wrong too, which a simulator that runs seconds late can give, and a sound home cannot.
- **Seen again,** in one record of 3,000,000, with 1.5 million homes on a machine with a load of 700. The host had released that home 4.8 s late, which also broke `owner`. So its report was of 12.1 s, for a dip of 7.5 s.
  The request took 9 s to be answered, so its date was poor too, and 7 s out. That is the second guess. A report that fits no dip by either is rightly marked as uncertain.
