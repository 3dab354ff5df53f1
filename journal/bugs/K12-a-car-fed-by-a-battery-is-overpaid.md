# K12: a car that a battery was feeding is overpaid

- **Status.** Open
- **Found by** a review of the baseline.
- **Symptom.** A battery that follows the house feeds a charging car. A dip sheds the car, and the battery backs off. The record has the car's whole draw, which the grid did not get.
- **Cause.** A load's record goes by its own meter.
- **Proposed fix.** Where the site has a meter, limit the record by it.
- **Test.** None shows it yet.
