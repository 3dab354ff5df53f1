# V5: a drill stopped at its first good reading

Fixed. A review of the checks that had been loosened since the first release found that cd9efc43 had let the drill for a stolen node pass while the change of contract was still under way. So it could miss a relapse: one order of twelve had 96.2% armed at the deadline.

`TestTheDrillForAStolenNode` again demands that the fleet is armed and the change over, both at once, within two leases. The product was not changed for this, and that relapse was not traced. It has not shown since.
