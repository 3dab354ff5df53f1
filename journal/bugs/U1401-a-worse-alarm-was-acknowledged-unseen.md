# U1401: a worse alarm was acknowledged unseen

Fixed.

- **Found by** reading the console, and shown with the Go client in virtual time.
- **Symptom.** An acknowledgement of a notice was held up until the alarm had got worse. It got a 412, was sent again, and acknowledged the worse alarm.
- **Cause.** The console and the Go client resend after a 412 with a new turn, and the request did not say what had been seen.
- **Fix.** It names the `severity`, and the node answers 409 if the alarm now stands at a worse one. That also covers a page that is out of date. The command line names the severity that it reads as it starts.
- **Not chosen.** Never resending: a node whose turn is merely old also answers 412.
- **Tests.** `apiserver.TestAnAcknowledgementThatIsSentAgainIsNotOfAWorseAlarm` and `console.TestTheConsoleSaysWhatItsOperatorSawAndShowsWhatItWasTold`.
- **Cost.** One look at the cluster for each acknowledgement, and one more from the command line.
- **Attacked.** On real nodes, `severity=notice` for a critical alarm gets 409. The new command failed on the release's nodes, which is [U1432](U1432-no-acknowledgement-before-the-commit.md).
