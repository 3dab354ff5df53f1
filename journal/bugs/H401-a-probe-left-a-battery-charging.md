# H401 and H406: a map's writes were grouped in a way that the inverter does not take

Fixed. A tester of the connectors found both with mocks that follow other projects' notes on these inverters.

**H401.** An AlphaESS SMILE-B3 takes no parameter until its dispatch is started. The map started it last, so it ran its previous dispatch: a charge at 3 kW for an hour. The probe blamed a weak battery, and exited with that running, since a timer of an hour looked like another controller's.

**H406.** A FoxESS takes its timer only in a request of its own. The driver joined it to the setpoint, so the probe always failed.

## The fix

- The AlphaESS map sends the whole dispatch in one request. Starting first and writing afterwards would have left the old dispatch running if the agent died between them. So a map may now set its timer last, if its hold is one request.
- A setpoint that the agent switched on, and that has never shown the agent's timer, is the agent's to end. That also covers an owner's copy of the old map. We first put this rule where both battery drivers share it, and two tests of the 700 series' driver rightly failed: it sends the value with the switch, so another timer there is another's command.
- A write may say `alone: true`, and the FoxESS map does.

The tests are `TestADispatchStartsWithItsOwnParameters`, `TestAnOldCommandThatWeRestartedIsHandedBack` and `TestAFoxESSIsWrittenOneRegisterAtATime`.
`TestNoSetpointIsWrittenUnlessItsTimerWas` now uses the FoxESS map, since the other has only one request.

## The cost

Another controller that commands the inverter between the agent's first write and its first reading has that command ended. The two cannot be told apart, and the owner gets the battery back in both.
