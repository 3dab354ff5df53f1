# P3614: answers' schemas forbid new fields

- **Status.** Open
- **Found by** a tester who tried other projects' reports.
- **Symptom.** Validate the answers of 0.3.0 against the `openapi.json` of 0.2.0, as a strict generated client does. Eight routes fail, by fields such as `equipment` and `gaps`.
- **Cause.** Every schema has `additionalProperties: false`.
- **Proposed fix.** Close only the schemas of requests.
- **Test.** Marked as expected to fail: `apiserver.TestAnAnswersSchemaAllowsNewFields`.
