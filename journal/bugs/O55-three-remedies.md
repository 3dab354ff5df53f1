# O55: three messages left out what to do

- **Status.** Mended. Found by a tester of the operator's tools.
- **Symptom.** A third `cluster replace` said to wait for the last, which never finishes if three machines are gone. The remedy of `directory_stale` left out `--stolen`, without which a thief's secrets stay good. A backup that broke off said only "unexpected EOF".
- **Cause.** The first two texts covered only the common case. A node breaks the connection when a backup fails, and the client passed that on as it was.
- **Fix.** The first names `prearm recover`, and the second `--stolen`. The third says that the backup broke off, and that the node's log has the reason.
- **Test.** `apiserver.TestABackupThatBreaksOffSaysWhatToDo`, `TestANodeThatTheAuthorityHasNotSignedForGetsNoHomes`, and a case among the topology's refusals, fail without the fix.
- **Cost.** None.
- **Attacked.** By reading only. Nothing was found.
