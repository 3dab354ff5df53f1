# V1661: heaters that refill an emptied region wait for their shares

Open. It is reported.

- **Found by** `TestStaircaseSchedules/emptying/4` under order 3, once [V1660](V1660-the-checker-mixed-two-shares.md) had made it a kept schedule. Orders 1 and 2 pass.
- **Symptom.** The added region was 5,249 W short from 102.86 to 103.23 s, where the lack of homes explains 4,981 W. The answers gave the 6,591 W that it had. It was whole at 105.3 s.
- **Cause, as far as traced.** The operator moved every home out, and asked for others at 94.1 s. The region's 16,000 W of droop fell due at 100.09 s.
  Four heaters that could give 10,539 W came between 98.1 and 98.9 s, and their first plans had no watts. The checker expects a share within 4 s. One had it at 101.7 s, one at 104.1 s, and two had none at 106 s.
  The first battery took a share only at 103.24 s, which ended the breach. We did not trace why the heaters waited. Our guess is that their steps had little room under the line with no battery beside them.
- **Not taken.** No change to planning was tried.
- **Test.** The schedule is kept, and marked.
