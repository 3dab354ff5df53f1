# O726: a test that a real dip ended is filed as played, if no meter saw the dip

Fixed.

- **Found by** a tester of homes and clients, on real processes.
- **Symptom.** No reference meter was running when a real dip ended the ramp test in every home. The test was filed with 0 W of 4,000 at 49.5 Hz, and the command went on to the sines. With a meter, it was begun again.
- **Cause.** As in [O520](O520-a-stopped-test-is-kept-as-played.md): only the meter's events told the player of a dip.
- **Fix.** The log marks each home that reported a real activation during the test. If the dip is still on, their reports of the test end early. Either way the test is begun again.
- **Test.** `virtual.TestATestThatWasNotPlayedThroughDoesNotCount`, with a dip in the response, one in the last rest, and one that outlasts the test.
