# O1430: a sound longer lease was refused

Fixed. No release has it.

- **Found by** a tester of [O1404](O1404-a-longer-lease-could-oversell.md)'s fix, on five real nodes with 100 simulated batteries and no fault.
- **Symptom.** A region sold 60% of its offers. `prearm contract set` refused a lease of 30 s in place of 20 s, under a sustain time of 1 h or 4 h. It said that 35 kW were known to last, of 145 kW. It also refused a longer lease in a cluster that had no homes yet.
- **Cause.** The lease's gain was added to the sustain time, and homes state their offers for only four times. So 1 h and 10 s was judged as 4 h, and anything over 4 h as no offer. A sale that was already over the offers was refused, whatever the lease did to it.
- **Fix.** `Region.OfferUnderLongerLease` estimates between the stated times, as for a store of energy. It charges only homes that state them. A sale that is otherwise unchanged is refused only if the lease lowers the offers.
- **Test.** `reserve.TestAPreviewChargesALittleMoreLeaseLittle`, which failed before. The script passes too. Only the script has the cluster with no homes.
- **Cost.** The figure is an estimate, and no longer a bound. With 200 simulated batteries, four sustain times and three leases, it was under the later offers 11 times, and 1% over them once. For a lease of an hour it was up to 43% under. Old agents' offers are not checked against the lease, as in the releases.
