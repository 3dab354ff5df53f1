# N704: a large fleet config is sent again and again over a thin link

Fixed.

- **Found by** a tester of the cluster and the reserve, on five real nodes at d134ffbf.
- **Symptom.** A week of half hours was booked for 29 regions, which made a fleet config of 755 kB. A node on a link of 8 Mbit/s came back with an empty disk.
  After two minutes and over 120 MB it was not ready, and its link was still full, in three runs of three. With one day booked, or at 20 Mbit/s, it was whole within 10 s.
  If the link was thin during the booking, that nearly always failed, with all five nodes up. With nine regions, a link of 4 Mbit/s filled with no fault.
- **Cause.** `Node.deliverOffers` gave each offer 1 s, whatever its size, and sent the whole config after a failure. Four peers did so at once, so none got through.
  [N12](N12-no-refill-over-a-slow-line.md) was the same fault in snapshots. The routes of moved homes swell the config too, but that was not tried.
- **Fix.** An offer is given another second for each 8 kB of the config. The mesh still ends the call at once if the node falls silent.
- **Cost.** A node that is heard but never answers gets its next offer that much later.
- **Test.** `apiserver.TestAnEmptiedNodeTakesALargeFleetConfigOverASlowLine` fails without the fix.
