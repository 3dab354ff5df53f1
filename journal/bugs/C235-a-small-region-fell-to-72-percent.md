# A small region fell to 72% with no promise broken

- **Status.** Open. No fix has been tried: there was no time.
- **Found by** the audit at 5a52152, in virtual time.
- **Symptom.** `TestSmallRegionsStayWhole/115` failed: the islands could deliver 72.2% at the least, and were reported at 94.5% at the end. The fleet kept 98.5%.
- **Cause.** Not traced.
- **Test.** It has no test that is expected to fail yet.
- **To try.** `scripts/replay "TestSmallRegionsStayWhole/115" 1-30` looks for an order that fails every time.
