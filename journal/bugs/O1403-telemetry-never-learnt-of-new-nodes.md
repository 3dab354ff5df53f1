# O1403: telemetry never learnt of new nodes

Fixed.

- **Found by** reading the client.
- **Symptom.** Once the nodes in its profile were gone, `prearm telemetry serve` had only invalid points, though the cluster was sound.
- **Cause.** It called only those nodes.
- **Fix.** Every 10 s it asks the node in use for the members, and turns to those after the profile's.
- **Not chosen.** The meter's way, which reads `/v1/clock`: a `read` token may not.
- **Test.** `apiserver.TestTelemetryGoesOnOnceTheProfilesNodesAreGone`, in which the plain client fails beside it.
- **Cost.** One shared reading of the cluster every 10 s.
- **Attacked.** On real nodes, all five were killed and replaced in turn at new addresses, within 40 s. `telemetry serve`, with a `read` token and the first profile, went on logging about a line a second. Dead addresses that drop packets were not tried.
