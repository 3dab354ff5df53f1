# U1400: the console vouched for a restored contract

Fixed.

- **Found by** reading the fix of [B621](B621-terms-vouch-for-a-stale-share.md), and shown in Chromium.
- **Symptom.** A change of the lease alone was sent with no `Prearm-Partial`. After a restore, that confirms the backup's shares as what was sold.
- **Cause.** The form is filled in from the cluster's contract, and did not say so.
- **Fix.** The console always sends the header.
- **Test.** `console.TestTheConsoleSaysWhatItsOperatorSawAndShowsWhatItWasTold` reads the request. It plays no restore.
- **Cost.** After a restore only `prearm contract set`, or the API, confirms the contract.
- **Attacked.** After a real restore, the lease was changed in Chromium. A later event's statement still said `assumed`. After `prearm contract set`, the next one did not.
