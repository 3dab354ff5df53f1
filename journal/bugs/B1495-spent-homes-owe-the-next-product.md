# B1495: a change from a short product to a long one, in a long dip, loses all the pay

Open. No fix has been tried.

- **Found by** a tester of the score, on five real nodes with simulated batteries and no fault, in two runs of two.
- **Symptom.** A region gave all of its `nordic-ffr` in a dip of 130 s. After 50 s it turned to as much `static`, under a lease of 20 s. From a lease later the score asked for the whole share, while the response went on falling to nothing. The pay factor was 0, for the first product too. With no change it was 1.
- **Cause,** by reading. `Chart.bandFor` asks for the whole new duty from a lease after the change, but the fleet gives no second response in one activation. The series is true: nothing was given.
  It is not decided whether the homes should respond again, or the score excuse them, as it does for a longer sustain time.
- **Test.** `virtual.TestADipThatOutlastsATimedProductIsPaidInFull` is marked.
