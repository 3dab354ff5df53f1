# U402: a cancellation took a block that its sender had not seen

Fixed.

- **Found by** a tester of the console.
- **Symptom.** One tab asked whether to cancel a block of one hour. Another made it twelve hours. The first then cancelled all twelve.
- **Cause.** A cancellation named only a start, and had no precondition.
- **Fix.** It takes `based_on` as a query parameter, and is refused with 409 if the contract has changed since.
- **Test.** `apiserver.TestACancellationIsRefusedIfTheContractHasChangedSinceItWasRead`.
- **Cost.** None. `prearm contract cancel` shows nothing first, so it sends none.
