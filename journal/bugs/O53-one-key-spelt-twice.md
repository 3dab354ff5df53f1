# O53: one key was enrolled twice, and keys of low order were enrolled

Open. A key plus a point of low order enrols as another key. No time yet.
`apiserver.TestAKeyPlusAPointOfLowOrderIsTheSameKey` is expected to fail.

- **The first case.** Mended. Found by a tester of the operator's tools.
- **Symptom.** Two devices were enrolled with one X25519 key, which differed in its top bit. Keys of low order, with which no handshake can be made, were enrolled too.
- **Cause.** Keys were compared as bytes, and only the zero key was refused.
- **Fix.** Keys are compared without the top bit, and modulo the prime. The five of low order are refused, in every spelling.
- **Test.** `apiserver.TestAKeyIsEnrolledOnceHoweverItIsSpelt` and `TestAKeyOfLowOrderIsNotEnrolled` fail without the fix.
- **Cost.** None. A key plus a point of low order still counts as another key: whoever can use that could as well make a new one.
- **Attacked.** On real nodes, a revoked device's key with its top bit flipped gets a 409, and two spellings of a key of low order get a 422. Nothing was found.
