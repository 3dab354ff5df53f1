# O54: `token create --days 0` gave 90 days

- **Status.** Mended. Found by a tester of the operator's tools.
- **Symptom.** The token lasted 90 days.
- **Cause.** A life of zero was taken for none given.
- **Fix.** The command refuses it, and so does the API's schema for `life_s`.
- **Test.** A line in the command line's test of the audit log's copy fails without the fix.
- **Cost.** None.
