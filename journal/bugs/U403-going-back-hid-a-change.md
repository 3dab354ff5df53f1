# U403: going back from a confirmed change hid it

Fixed. A tester of the console paused three nodes, confirmed *Stand down*, and pressed *Go back* after 2 s. The dialog closed in silence, and the region stood down when the nodes went on.

## The cause

A request that has left cannot be called back, and its only report was inside the dialog. Reading the code showed a worse case. The abandoned request was still retried after a 412, with a new turn, so it passed the fence and undid a later *Arm again*.

## The fix

Every button's deed is remembered until it ends. If its dialog or page has gone, a line at the top says that it may yet take effect, and then how it ended. A change is not sent, or sent again, once a later one from that tab has been.

We did not disable *Go back*: a change may wait for two minutes, and the dialog would hide the alarms in just such an outage. Aborting the request would only have hidden its result.

The test is `goBackWhileAChangeIsOnItsWay`, in `TestTheConsoleChangesOnlyWhatWasMeant`. It cost about 20 lines. Closing the tab still loses the report; the audit log has it.
