# U1402: a congested node was shown as sound

Fixed.

- **Found by** reading, and shown in Chromium with an edited answer.
- **Symptom.** The console said "leads 0" of a node that `prearm status` calls `congested`.
- **Cause.** It asked only whether the node was within reach.
- **Fix.** One that has not told of itself is shown as congested. That costs nothing.
- **Test.** `console.TestTheConsoleSaysWhatItsOperatorSawAndShowsWhatItWasTold`.
