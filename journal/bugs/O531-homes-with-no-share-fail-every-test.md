# O531: basic devices make every sound test fail

Open. No time yet.

- **Found by** a tester of homes and their connectors.
- **Symptom.** Over a tenth of a region's homes were basic devices, which hold no share of FCR-D. Each test was played in full, and then thrown away.
- **Cause,** as read. `Player.Play` gives `checkUndisturbed` all the leased devices, the basic ones too.
- **Test.** None yet.
