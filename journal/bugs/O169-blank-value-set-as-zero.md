# O169: a value that was left blank in a contract file was set as 0

- **Status.** Mended.
- **Found by** a tester of the operator's tools, on real processes.
- **Symptom.** `north:` with no value took that region's cover, or its share, to 0.
- **Cause.** YAML reads that as null, which the decoder makes 0.
- **Fix.** A contract, cluster or agent file is refused for a number with no value.
- **Test.** `yamlfile.TestANumberThatIsLeftBlankIsNotTakenForZero`. The tester's script was not run again.
  A second reader took the check out, and it failed: each of its four blanks was read as 0.
- **Cost.** An optional number must be left out, and not left blank.
- **Attacked.** On real nodes: `~`, `""`, a bare key, a blank in a block and `null` in the API were all refused.
