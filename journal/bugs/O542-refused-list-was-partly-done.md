# O542: a refused `device move --list` moved a thousand devices

Fixed.

- **Found** by a tester of the operator's tools, with 1,200 devices of which the last was revoked.
- **Symptom.** The command said "so none was moved".
- **Cause.** A list goes in parts of 1,000. The cluster's refusal speaks of one part, and the client passed it on as it was.
- **Fix.** `move`, `tag` and `revoke-list` check a long list whole before they send any of it, so a bad line changes nothing. If a later part fails all the same, `move`, `tag` and `meter replace` say how far they came, and `enroll` says that other parts may be enrolled. `revoke-list` and `meter import` already said so.
- **Not chosen.** A dry run in the API, which a cluster would refuse until its upgrade is committed.
- **Tests.** `TestALongListWithABadLastDeviceChangesNothing` and `TestARefusalOfALaterPartSaysWhatWasDone`.
- **Cost.** One more read for each 10,000 devices of a long list. A long move also lists the revoked devices.
- **Attacked** on real nodes, by giving one list of 1,100 devices to `move` three times, and then to `tag`, and twice to `revoke-list`. The new checks refused no repeat.
