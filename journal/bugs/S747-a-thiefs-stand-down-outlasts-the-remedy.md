# S747: a thief's stand-down outlasts the guide's remedy

Open.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** A stolen `operate` token ran `prearm disarm --all`. After every step of the guide nothing was armed, and `prearm status --check` passed.
- **Cause.** The guide has no step for a stand-down, a lowered rating or a changed time zone, and `stood_down` is only a notice.
- **Test.** None yet.
