# O53: one key was enrolled twice, and keys of low order were enrolled

Fixed.

- **The first case.** Mended. Found by a tester of the operator's tools.
- **Symptom.** Two devices were enrolled with one X25519 key, which differed in its top bit. Keys of low order, with which no handshake can be made, were enrolled too.
- **Cause.** Keys were compared as bytes, and only the zero key was refused.
- **Fix.** Keys are compared without the top bit, and modulo the prime. The five of low order are refused, in every spelling.
- **Test.** `apiserver.TestAKeyIsEnrolledOnceHoweverItIsSpelt` and `TestAKeyOfLowOrderIsNotEnrolled` fail without the fix.
- **The rest.** A key plus a point of low order gives the same secrets, and still enrolled as another key. A key is now claimed by `handshake.Identity`, which takes that point off again. A key as a device makes it is its own identity, so released clusters' claims hold.
  `apiserver.TestAKeyPlusAPointOfLowOrderIsTheSameKey` passes with only its mark taken off. We did not refuse such keys, since fifteen in sixteen of the random bytes that scripts enrol as keys would then be refused.
- **Cost.** 50 µs of CPU for each claim of a key: twice in an enrolment, and once for each home after a restore.
- **Attacked.** On real nodes, a revoked device's key with its top bit flipped gets a 409, and two spellings of a key of low order get a 422. Nothing was found.
