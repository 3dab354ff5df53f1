# H5105: under FCR-D, a meter that is cut off keeps far under 55 hours

- **Status.** Open.
- **Found by** a tester of the clients and connectors.
- **Symptom.** A meter that could not post dropped its calm readings after 2.8 hours' worth of 49.96 Hz, with no dip. FCR-N's log then has no frequency for that time.
  If frequency is so low for a fifth of the time, that happens after 11.5 hours.
- **Steps.** Widen the envelope to `nordic-fcr-d-up` and `nordic-fcr-n`, and run a meter on a pipe. Pause all nodes, and give it 20 s of 50 Hz. Then give it 215,000 readings of 49.96 Hz, which a pipe can do in five minutes.
  Let the nodes go on, and save `prearm quarters log` for those 20 s. With 49.97 Hz they have their frequency.
- **Promise.** The manual's "it keeps 55 hours of readings". The agent's notes say that only readings at or below 49.9 Hz are all kept.
- **Cause.** `maxSamples` is 55 hours at one sample a second. But `backlog.add` keeps all twenty at or below `levels.calm`, which under FCR-D is 49.965 Hz. `shrink` then drops every calm sample.
- **Proposed fix.** Have `shrink` first thin whatever is not near an event to one sample a second, and drop calm only if that is not enough.
- **Test.** `refmeter.TestADayOfReadingsIsKeptUnderFCRD` is expected to fail.
