# O570: `device confirm` read a piped authority twice

Fixed.

- **Found by.** A tester of the fixes to restores and losses, on real processes.
- **Symptom.** With `--authority /dev/stdin`, `device confirm` failed with `EOF`, in the middle of a restore. It had worked before [K93](K93-a-loss-lets-a-stolen-node-back-in.md)'s fix.
- **Cause.** The connection read the file, and a command that also signs read it again. `cluster add`, `replace`, `remove` and `browser-ca` always had, and `device resave` did too.
- **Fix.** The session keeps the authority with which it connected.
- **Test.** `cli.TestAnAuthorityFromAPipeServesACommandThatAlsoSignsWithIt`.
