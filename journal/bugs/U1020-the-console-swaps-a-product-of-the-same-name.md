# U1020: the console swapped a region's product for another of the same name

Fixed, by 0446b40a.

- **Found by** a tester of the clients and connectors, on real processes, at 1b2866d4.
- **Symptom.** Two regions sold own products with one name. Only the south's megawatts were changed in the form, and the north went from 49.8 Hz for 600 s to the south's 49.7 Hz for 60 s. The preview marked no change. With two names the north was kept.
- **Cause.** `saleFields` kept products by name, and sent one for every region. `changedShares` gave the preview only names.
- **Fix and cost.** The form tells products apart by their definitions, and labels namesakes by a region that sells them. The preview says `another own → own`. It costs nothing.
- **Test.** `console.TestTheConsoleKeepsTwoProductsOfOneNameApart`.
- **Run again.** After that commit, the same steps on real processes did not show it.
