# An opt-out was lost at a restart if its sender had hung up

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** A client sent `POST /opt-out` and closed. In 23 of 60 tries the page said `opted_out`, but the file was not there, and after a restart the device was armed.
- **Cause.** The change ran under the request's context, and the write was skipped once that had ended.
- **Fix.** It runs for as long as the agent does, and the choice is written even if the agent is stopping.
- **Test.** `agent.TestThePage/keeps_a_choice_whose_sender_has_hung_up` fails without it.
- **Run again.** With the tester's script, all 90 opt-outs were on disk.
- **Cost.** None.
- **Attacked.** With a real agent, the first case passed again, 90 of 90. An opt-out while the agent stops was judged only by reading. Nothing was found.
