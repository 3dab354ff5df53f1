# L3556, L3557: runs on many machines do not judge FCR-N

- **Status.** Open
- **Found by** runs at full size, on 0.3.0.
- **Symptom.** L3556: `sim observe` cannot sell FCR-N unless its scenario has a `meter` fault, and says so only after the run. L3557: in `busy-quarter`, 91% of the records were still `missing` 195 s after the sale, so no tally's energy was judged.
- **Cause.** Only `empowerForMeterFaults` takes the authority. A full shard's tallies take up to an hour.
- **Proposed fix.** Take the authority for any sale that needs it, and run for long enough.
- **Test.** None shows these yet.
