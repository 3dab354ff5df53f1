# O1404: a longer lease could oversell

Fixed.

- **Found by** reading, and shown in unit tests.
- **Symptom.** `prearm contract set` checked no sale when only the lease grew. A preview did not warn of that, nor of a longer sustain time.
- **Cause.** A battery offers what it could still sustain as its lease ends, and may feed its house until then. So a longer lease lowers offers.
- **Fix.** Every sale is checked, against the offers that would last for the sustain time plus what the lease gains. A preview warns of the same, once for each region.
- **Tests.** `cli.TestALongerLeaseIsCheckedLikeALargerSale` and `reserve.TestAPreviewWarnsOfTermsThatTheHomesEnergyWouldNotLastFor`.
- **Cost.** The check is a lower bound: it assumes that each home uses all that it offers meanwhile, and homes state their offers for only four times. So a sound change can need `--oversell`.
- **Attacked.** On real nodes it refused sound changes, so [O1430](O1430-a-sound-longer-lease-was-refused.md) has replaced the lower bound with an estimate. The commands of 01cbffce's two tutorials and fourteen guides then passed on the new programs.
