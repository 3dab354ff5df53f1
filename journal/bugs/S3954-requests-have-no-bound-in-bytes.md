# S3954, S3956, L3507, S3961: large requests can exhaust the nodes

- **Status.** Open
- **Found by** testers of the API and of the limits, on five real nodes of 0.3.0. Each case showed at least twice.
- **Symptom.** Each takes a token, and a faulty client or a thief.
  - S3954: with a `customers` token, move a customer to a region whose name has 15 MB. The answer is a 422 of 75 MB. Twelve of those took every node from 15 MB to 1.2 GB, and neither revoking the token nor a restart gave it back.
  - S3956: with an `operate` token, book a sale at `12.5 EUR` followed by 15 MB of spaces. It is accepted after 7 to 13 s, later changes get 503, and the audit log keeps the spaces.
  - L3507: send 32 bodies of 16 MB at once to each of three routes. All are refused, but the node passes 4 GiB in about 8 s.
  - S3961: keep 60 to 90 refused requests of 2 MB in flight. An administrator's booking of a week takes 10 s in place of 0.3.
- **Cause.** `Destination.Region`, `Move.Region` and `Arming.Regions` have no bound. A refusal quotes them, and `keepOutcome` replicates 2,048 refusals. A price is stored as it was sent, and `lotText` allows any white space. `apiserver.withinMemory` reads a whole body before it waits, counts values and not bytes, and has one queue for all roles.
- **Proposed fix.** Bound names in the schema, cut each kept reason, and store what `PriceOf` writes. Take room by bytes before reading, with a limit for each route and a share for each role.
- **Test.** Marked as expected to fail: `fleet.TestARefusalOfALongNameIsNotKeptWhole` (S3954), `fleet.TestAPricesPaddingIsNotKept` (S3956). None shows L3507 or S3961 yet.
