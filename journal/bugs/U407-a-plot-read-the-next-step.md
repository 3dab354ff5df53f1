# U407: a plot gave the next step's value

Fixed. A tester of the console hovered over the right half of a dip's minute in History, and read "lowest 50.000 Hz".

The plotting library picks the nearest point, and a step's point is its start. The key of a stepped plot now reads the last point at or before the pointer.

The test is `readTheStepUnderThePointer`, in `TestTheConsoleChangesOnlyWhatWasMeant`. It cost two lines.
