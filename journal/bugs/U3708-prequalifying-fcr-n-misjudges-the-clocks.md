# U3708, K3016: `prequalify fcr-n` misjudges the clocks

- **Status.** Open
- **Found by** a pilot on real nodes of 0.3.0, and a review of the journal.
- **Symptom.** U3708: run it in calm with the real meter, on one machine. It keeps stopping, as "the clocks of a node and the reference meter are 677ms apart". `meter_ahead_s` is a sawtooth from −0.11 to −1.08 s. K3016: a sine's phase can be out by a second of drift, and the test of energy is 5.4% off. The files also have the test's signal in `GridFreq`.
- **Cause.** `HearMeter` takes a post's newest sample for the meter's present time, and in calm the meter keeps one sample a second. `checkClocks` allows 400 ms. The signal and the power are dated by different clocks. The 5.4% is not traced.
- **Proposed fix.** Have each post give the time at which it was sent, and judge by one clock.
- **Test.** None shows these yet.
