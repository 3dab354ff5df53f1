# B742: a declaration is ignored if the total is the same

Fixed.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** Two regions sold 0.1 MW each. A contract, such as a thief's, then gave one of them all 0.2 MW. A declaration of 0.2 MW for that time was confirmed, but `prearm pay` still gave 2,438 and 183 Wh as sold, and paid by that.
- **Cause.** `salesHistory.at` drops a declaration that has the same terms as the schedule, and `Sale.SameOwed` ignores how one product's total is divided.
- **Fix.** A declaration by region overrules shares that differ from it. Under one of only the total, `salesHistory.paidAt` gives no shares, so those hours have no pay until it is declared by region.
- **Test.** `fleet.TestNobodyIsPaidByTheSharesOfAThiefWhoKeptTheTotal`.
- **Cost.** That also empties an honest hour that such a declaration covers.
