# A reset of the tokens took effect twice if its answer was lost

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** The client sent `POST /v1/token-resets` again, and the audit log had two resets. The second revoked any token that was made in between.
- **Cause.** The node chose the new token's secret, so each try was another command, and a repeat could not be given the first one's secret.
- **Fix.** The caller chooses the secret. Tries with the same secret and `Prearm-Change` are one change.
- **Test.** `apiserver.TestAResetOfTheTokensThatIsSentAgainTakesEffectOnce` fails without it.
- **Run again.** With the tester's script and real nodes, the audit log has one reset.
- **Cost.** The route now needs a body. The times in a repeat's answer are that try's, and so later than the token's by the time between the tries.
- **Attacked.** On real nodes, `token reset` gave a working token with a node paused and with one dead. A lost answer was only read. Nothing was found.
