# B1348: time that was armed for a short sustain time is paid as the declared one

Open. No fix has been tried.

- **Found by** a tester of the operator's tools, on five real nodes at 1a9a2174, in two runs of two.
- **Symptom.** The sustain time was set to one minute, as by a slip or a stolen token, and 15 minutes were then declared. All 451 Wh that had been held stayed payable.
  Declared as a product with the same curve and an endurance of 15 minutes, none did. The envelope must allow the shorter time.
- **Cause.** `armedProduct.meets` compares the products' own endurances, and `static` and `droop` have none. An armed span does not keep the contract's sustain time, and `FloorsQuery.add` does not send the declared one.
- **Test.** None in this tree.
