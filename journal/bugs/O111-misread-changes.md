# O111: some malformed changes were carried out, and not as they were meant

- **Status.** Mended.
- **Found by** a tester of the clients and connectors, on real processes.
- **Symptom.** `DELETE /v1/suspensions` with a body that named one device resumed them all. `POST /v1/devices?dry_run=` enrolled for good. `{"role":"read","ROLE":"administer"}` made an administrator.
- **Cause.** The HTTP library ignores a body that a route does not take, takes an empty parameter for none, and validates one spelling of a field while JSON's decoder takes the last.
- **Fix.** Each is a 422 (`apiserver/form.go`), as is a parameter that is repeated or cannot be decoded. An empty body, `{}` and `null` still pass.
- **Test.** `apiserver.TestAChangeThatWouldBeMisreadIsRefused`, which fails without it.
- **Run again.** The tester's script gets a 422 for each.
- **Cost.** Field names are now case-sensitive.
