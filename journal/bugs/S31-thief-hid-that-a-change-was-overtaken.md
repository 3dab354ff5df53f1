# S31: a thief could hide that a change of the nodes was overtaken

- **Status.** Mended. Found by a tester of the fix of [O7](O7-changes-of-nodes-undo-each-other.md), by reading. A test shows the cause; the whole was not played.
- **Symptom.** Two stolen nodes are replaced at once. The slower command signs a directory that lists the other thief, with a later serial. The true nodes refuse it, so it is offered to that thief too.
  The command should then sign a newer one. If the thief was asked last, and gave another kind of refusal, it failed instead, and the thief held the newest directory until it was run again.
- **Cause.** Of the nodes' refusals, only the last counted.
- **Fix.** A conflict from any node counts.
- **Test.** `bootstrap.TestOneNodeCannotHideThatAChangeWasOvertaken`, which failed before.
- **Cost.** None. A command that is interrupted at that point must still be run again.
- **Attacked.** Only by reading, which found nothing.
