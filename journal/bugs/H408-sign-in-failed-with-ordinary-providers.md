# H408, H409, H410 and H418: signing in failed with ordinary providers

Fixed. A tester of the connectors wrote a mock provider with habits that other projects report of real ones.

| id | how it showed | the fix | the test |
|---|---|---|---|
| H408 | `email_verified` came as the text "true". The person got an opaque name, so revoking them by address failed | That text counts | `TestAPersonIsNamedByAnAddressOnlyIfItIsVerified` |
| H409 | An issuer that lacked its last slash was reported as an outage | The refusal gives the provider's own spelling. Accepting either would weaken a check that the standard demands | `TestAFailedSignInGivesTheTrueReason` |
| H410 | Someone in too many groups for a token was told to join a group | A token with no such claim is said to have none | the same |
| H418 | `cn=control,ou=groups=operate` was split at its commas | A pair ends only at a role. Splitting at the last `=` would have broken the documented `a=operate,b=read` | `TestAnyGroupCanBeGivenARole` |

Each cause was an assumption from the one provider that the tests use. The fixes cost about 35 lines.
