# O1372: a loss that forgets a home's first route frees its key

Fixed.

- **Found by** a tester of the operator's tools, by reading. It was not played on real nodes.
- **Symptom.** A home was enrolled outside the shard that its id names, and the fleet group alone then lost that entry. The home's key could be enrolled under a second name, even once the home had been enrolled again.
- **Cause.** The register is rebuilt from the rosters. That skipped each member whose id names another shard, as a mover that its first shard would claim.
- **Fix.** Every member's key is claimed, wherever it is found.
- **Test.** `fleetserver.TestTheKeyOfAHomeWhoseFirstRouteIsForgottenIsClaimedAgain`.
- **Cost.** None. As with any forgotten enrolment, the home must be enrolled again with `--held`. That brings back its route, which holds its name.
- **Attacked** by reading only. Nothing was found.
