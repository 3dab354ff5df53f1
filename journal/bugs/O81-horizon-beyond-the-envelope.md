# O81: a thief's horizon could outlast the envelope's lease

- **Status.** Mended.
- **Found by** a tester of the fix of O2, by reading. It was shown by a test of the device, and not on real processes.
- **Symptom.** A stolen node could leave a horizon of an hour in its homes. A restore that followed would raise no share for that hour, even if the envelope allowed only leases of minutes.
- **Cause.** A home kept any horizon that it was sent.
- **Fix.** It cuts the horizon down to its envelope's lease, since no home takes a longer plan.
- **Tests.** `device.TestNoHorizonIsKeptBeyondTheEnvelope`, and its twin in `examples/js-device`, fail without it.
- **Cost.** Rule 6 of the protocol changes.
- **A limit.** The widest envelope, which is the default, allows an hour. A thief can then grant real plans of an hour, so the wait is what promise 5 needs. A shorter `lease` in the `envelope` bounds both.
- **Attacked,** by reading only. No harm was seen. Every home has the same envelope, and terms with a longer lease are refused. So the cut horizon still covers every plan, and still counts towards the 60%. Go and JavaScript cut it alike.
