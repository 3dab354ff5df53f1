# O181: an export named one missed dip, and offered to give up two

- **Status.** Mended.
- **Found by** a tester of the fix of [O168](O168-export-takes-a-dip-that-is-no-event.md), on real processes.
- **Symptom.** The meter missed two dips, 36 s apart. `retention export` told of "a dip" at the first one's time, and said to "give it up" with a time that covered both.
- **Cause.** Reports within two minutes are counted together, and the message took them for one dip.
- **Fix.** It gives the whole time, and says that there may be several dips in it.
- **Test.** `cli.TestAnExportNamesAllTheTimeThatItOffersToGiveUp` fails without it. The script was not run again.
- **Cost.** None.
- **Attacked.** On five real nodes, with 300 homes and two missed dips 36 s apart. The message named the time of both. Giving up only the first held the export at the second, and the time that it offered let the export finish.
