# H535: a request over HTTPS is refused while its datagram is in flight

Open. No time yet.

- **Found by** a tester of homes and their connectors.
- **Symptom.** UDP was blocked only on the way back, two nodes were paused, and a home restarted in a dip. It got no plan, and no report saved, until the nodes went on: 11 restarts of 30.
- **Cause,** as read. `cachedDevice.admit` merges the copy with the one in flight, and it gets 503. The slow answer goes only by UDP. The test shows that, but the tester's run was not traced.
- **Test.** `gateway.TestACopyOverHTTPIsAnsweredThoughItsDatagramIsInFlight` is expected to fail.
