# O726: a test that a real dip ended is filed as played, if no meter saw the dip

Open.

- **Found by** a tester of homes and clients, on real processes.
- **Symptom.** No reference meter was running when a real dip ended the ramp test in every home. The test was filed with 0 W of 4,000 at 49.5 Hz, and the command went on to the sines. With a meter, it was begun again.
- **Cause.** As in [O520](O520-a-stopped-test-is-kept-as-played.md): `Player.checkUndisturbed` looks at the meter's events and at how many homes reported, and not at where their reports end.
