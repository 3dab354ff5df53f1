# V5602: a test's end was logged as a fall in its restoring

- **Status.** Mended
- **Found by** the audit's test of energy under FCR-D down, once another change had redrawn its order. The fault is in the release.
- **Symptom.** A sound fleet failed `prearm prequalify`, with restoring "12.9% under its ramps". Its log held 6,575 W for ten minutes, and fell to 2,125 W in the last 10 s.
- **Cause.** Restoring is read from telemetry every 2 s, up to the test's end. Each home ends the test by its own clock, and at once checks in with no restoring. The last look began before the end, but read the telemetry 16 ms after it. That had most of those check-ins, and its mean age dated it within the test.
- **Fix.** No reading is taken in the last 10 s, and the one before stands for them. Restoring has by then been level for ten minutes.
- **Tests.** `prequalify.TestTheEndOfATestIsNoFallInItsRestoring`, and `virtual.TestOnlyManagedBatteriesPassTheTestOfEnergy`.
- **Cost.** A true fall in those 10 s is not seen.
- **A wrong guess.** We first suspected [the change to fading](H3101-fading-outlasted-what-it-faded.md), which came between the last pass and the failure.
