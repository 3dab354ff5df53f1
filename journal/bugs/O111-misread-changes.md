# O111: some malformed changes were carried out, and not as they were meant

- **Status.** Mended.
- **Found by** a tester of the clients and connectors, on real processes.
- **Symptom.** `DELETE /v1/suspensions` with a body that named one device resumed them all. `POST /v1/devices?dry_run=` enrolled for good. `{"role":"read","ROLE":"administer"}` made an administrator.
- **Cause.** The HTTP library ignores a body that a route does not take, takes an empty parameter for none, and validates one spelling of a field while JSON's decoder takes the last.
- **Fix.** Each is a 422 (`apiserver/form.go`), as is a parameter that is repeated or cannot be decoded. An empty body, `{}` and `null` still pass.
- **Test.** `apiserver.TestAChangeThatWouldBeMisreadIsRefused`, which fails without it.
- **Run again.** The tester's script gets a 422 for each.
- **Cost.** Field names are now case-sensitive.
- **Attacked,** on real processes. About 40 commands of the command line and a live meter ran, and none was refused for its form. `device bar`, `unbar` and `cluster skip` did not get as far as a request. The console's changes and the documents' example were only read.
  Odd queries, chunked bodies and other capitals in nested fields were refused or rightly read. `{ }`, with a space, was refused, and now passes. A field that is given twice in the same spelling counts as its last value, for the checks and the change alike, as is usual in JSON.
