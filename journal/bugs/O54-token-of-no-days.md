# O54: `token create --days 0` gave 90 days

- **Status.** Mended. Found by a tester of the operator's tools.
- **Symptom.** The token lasted 90 days.
- **Cause.** A life of zero was taken for none given.
- **Fix.** The command refuses it, and so does the API's schema for `life_s`.
- **Test.** A line in the command line's test of the audit log's copy fails without the fix.
- **Cost.** None.
- **Attacked.** On real nodes, `--days` of 0, -1, 1e-15 and NaN, and a `life_s` of 0 and 1e-12, are all refused. Nothing was found.
