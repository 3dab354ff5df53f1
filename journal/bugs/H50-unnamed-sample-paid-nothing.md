# A charger that named its transaction in only some samples was paid nothing

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** It shed 7 kW for 30 s, and was settled 0 J for 218 kJ.
- **Cause.** Once any sample had named a transaction, one that named none was taken to mean that no car was there. OCPP lets any sample leave it out.
- **Fix.** Such a sample now says nothing. A session ends by its own `StopTransaction`, or by the connector's status. Two sessions that start in one second get different ids.
- **Tests.** `ocpp.TestASampleThatNamesNoTransactionDoesNotEndTheSession` and `TestOnlyItsOwnStopEndsASession`, which failed before.
- **Run again.** With real agents, four such chargers are settled within 0.3%, as their controls are.
- **Cost.** A charger that ends a session with neither message, which OCPP does not allow, is no longer seen to be idle.
- **Attacked.** The first case again, with real agents: all six are 0.2 to 0.3% short. By reading only: late and missing messages, a second connector, and a restart in a session. Nothing came of it.
