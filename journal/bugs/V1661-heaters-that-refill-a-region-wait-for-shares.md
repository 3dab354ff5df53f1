# V1661: heaters that refill an emptied region wait for their shares

Three causes are fixed. What is left is the time that a loan takes to come back, and is reported.

- **Found by** `TestStaircaseSchedules/emptying/4` under order 3, once [V1660](V1660-the-checker-mixed-two-shares.md) had made it a kept schedule. Orders 1 and 2 pass.
- **Symptom.** The added region was 5,249 W short from 102.86 to 103.23 s, where the lack of homes explains 4,981 W. The answers gave the 6,591 W that it had. It was whole at 105.3 s.
- **Cause, as far as traced.** The operator moved every home out, and asked for others at 94.1 s. The region's 16,000 W of droop fell due at 100.09 s.
  Four heaters that could give 10,539 W came between 98.1 and 98.9 s, and their first plans had no watts. The checker expects a share within 4 s. One had it at 101.7 s, one at 104.1 s, and two had none at 106 s.
  The first battery took a share only at 103.24 s, which ended the breach. We did not trace why the heaters waited. Our guess is that their steps had little room under the line with no battery beside them.
- **That guess was wrong.** The empty region had lent its whole share. It recalled the loan as the heaters came, and that took up to 5 s to come back, as the borrowers' homes checked in. A heater for which there was no budget yet was then left for a whole period, of up to 6 s.
- **Fix.** While a loan is being recalled, homes with spare power check in as often as in a hand-over. The added region was short under 2 of orders 1 to 15 before, for up to 0.6 s, and under 1 of orders 1 to 32 after, for 0.03 s.
- **Room for ratings.** A shard recalled only what its homes offer, but a heater needs room for its rating. Under order 27, three heaters offered 5,538 W and needed 6,000 W, so the third waited for the next home.
  Recalling all of their ratings would keep budget from the borrowers that nobody arms, which in a cut of slow cars is most of it. So a lender keeps at most a tenth over its offers, or one home (`shard.TestALenderKeepsRoomForTheRatingsOfItsLastLoads`).
- **Departed homes.** Homes with spare power check in more often in a small shard, but its size counted those that had left. It no longer does.
- **What is left.** A loan comes back only as the borrower's homes check in and give up their shares (promise 5). In one trace 8 kW took 4.6 s, where the checker allows 4. Closing that needs shorter periods in the borrower during every loan.
- **Test.** The schedule is kept. Its mark is gone, since no order that we played fell short at the moment that it named.
