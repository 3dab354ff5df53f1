# H5100: one late answer on a serial line shifts every later one

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** A site exported 6,680 W against a limit of 3,680 W, in a dip 27 s after one answer of its meter was late. The page said that the site was metered, and named no fault.
- **Steps.**
  1. Put a meter on an `rtu://` line, such as a pseudo-terminal. It has the frequency in input register 70 and the site's power in 52, both `float32`, as in [the manual](../../docs/agent.md). It answers every request, in order.
  2. Use it for `frequency.modbus` and for `export.meter`, with `limit_w: 3680` and `solar_w: 4000`. Give the agent a battery of 5 kW over TCP, and sell that. The panels export 2,000 W.
  3. Delay one answer by 0.7 s. Five seconds later raise the panels to 3,000 W, and 20 s later play a dip.

  The offer rises from 1,680 to 3,680 W, and `others_w` is 0. With a delay of 0.3 s the offer falls to 680 W, and the limit is kept.
- **Promise.** 7, and the manual's "a battery gives only what the limit leaves".
- **Cause.** An RTU answer does not name its request. After a timeout `line.use` hangs up, and the next request opens the port again at once. The late answer comes after that, and is taken for the new request's.
  Nothing empties the port before a request, so each from then on gets the answer before its own. Answers of one length never raise an error. So the site's power reads as 50 W, which is the frequency.
  `belief.Confirm` hides that until the true power moves by 200 W. By reading, self-consumption would then run the battery to its limit.
  It takes a unit or a converter that keeps a request which came while it was busy. `rtuovertcp://` has the same flaw.
- **Fix.** The line counts the answers that each unit may still owe over RTU. While it owes any, its next answer is not believed: `line.use` waits for the rest, hangs up, which empties the port, and asks again.
  The wait is twice the slowest answer so far for each that is owed, and at most 0.4 s.
- **Cost.** After a failed RTU request, that unit's next is sent twice, with that wait between. The first copy goes at once, so a command is no later.
- **What remains.** A unit that is far slower than ever before in two answers running, the second of which still outlasts the wait.
- **Test.** `modbus.TestOneLateAnswerOnASerialLineShiftsNoLaterOne`.
