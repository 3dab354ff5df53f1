# S747: a thief's stand-down outlasts the guide's remedy

Fixed.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** A stolen `operate` token ran `prearm disarm --all`. After every step of the guide nothing was armed, and `prearm status --check` passed.
- **Cause.** The guide had no step for a stand-down, a lowered rating or a changed time zone, and `stood_down` is only a notice.
- **Fix.** The remedy is the guide, which now has those steps. A stand-down stays a notice, since an operator's own must not page anyone.
- **Cost.** One more command. The tester's script has the old steps written in, so it still fails.
- **Test.** `deploy.TestTheOperatingGuideWorks` has the thief disarm every region, and demands that none is stood down afterwards.

Attacked: after a thief's stand-down, `prearm arm --all` had the share armed within 15 s.
