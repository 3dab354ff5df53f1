# O531: basic devices make every sound test fail

Fixed.

- **Found by** a tester of homes and their connectors.
- **Symptom.** Over a tenth of a region's homes were basic devices, which hold no share of FCR-D. Each test was played in full, and then thrown away.
- **Cause.** The player demanded reports from 90% of the leased homes, whatever they held.
- **Fix.** Homes are weighed by their shares: see [O520](O520-a-stopped-test-is-kept-as-played.md).
- **Test.** `virtual.TestATestCountsThoughHomesWithNoShareDoNotPlayIt`. The simulator has no basic devices, so its homes with no share are moved away just after the order.
- **Attacked.** On real nodes, a sine was filed for 100 homes of which 13 held shares. None was a basic device.
