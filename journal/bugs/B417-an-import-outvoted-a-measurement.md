# B417, B418 and K71: a plain import withdrew an event, made one up, or was half taken

Fixed. A tester of the books found the first two, and a tester of the suspected bugs the third.

| id | how it showed | cause |
|---|---|---|
| B417 | Importing 49.96 Hz over a settled event at 49.88 withdrew it, unaudited | They were within 100 mHz, so the two were interleaved. The filter then took each true sample for a spike |
| B418 | A dip to 49.71 Hz was taken where 50.000 had been measured | Calm is not kept after ten minutes, and was compared only with the trigger less 100 mHz |
| K71 | A refused import of 120,000 samples left its first 100,000 | Each part was checked as it was taken |

## The fix

The tolerance had two jobs: to tell the operator of a wrong file, and to keep the trace safe. No tolerance does the second, since any difference can straddle a trigger, and a tight one refuses true meters in a steep fall.
So now a recording *adds only what the trace lacks*, whatever it says. The check is left with the first job. It runs both ways, and also refuses a file that disagrees by over 10 mHz on whether there was a dip.

An import first sends every part as a dry run. The first case still failed after that, since the command line cut the file into parts a second time, for its progress line. That copy is gone. Staging the parts in the fleet group would have been atomic through a crash too, but needs a store with its own bound and expiry. An import that is cut short says so, and can be repeated.

The tests are `TestARecordingChangesNoEventOfATimeThatWasMeasured`, `TestTwoMetersMustAgreeOnWhetherThereWasADip` and `TestARefusedImportChangesNothingHoweverLongItIs`.
`TestTheLifeOfAStatement` changed a trace by just such an outvoting sample, and now uses a replacement.

## The cost

A recording is sent twice. A finer recording no longer refines one that has a sample every 2 s or less: that takes `--replace`.

## Attacked

A second sensor's recording was imported twice over a live meter's event, under three products. It was taken, and the event did not change.
Random recordings that filled holes or refined coarse ones gave the same events as before the fix. One lead is left, from the core alone: importing a dip of 0.3 s again changed its nadir. No grid falls so fast.
