# After an upgrade, a correction admitted a mover twice

**Found by** a model that had not written the code, on real processes.

**How it showed.** In a correction that 0.10.0 had imported, the old town's `admit --new` took a resident who had moved away. She then had two letters.

**Cause.** That release's `left-out.csv` has the same row for a mover as for a resident who has died, and a row without a reason was read as no mover's.

**Fix.** What the file does not say is now unknown. Such an import is known by its lack of `enrolled.csv`. `admit --new` refuses everybody whom it has left out, until officials add `--never-moved`, which overrules no other refusal. A further correction keeps the doubt.

**Cost.** A resident who was wrongly cancelled as dead needs that option. So does one at a desk that has been given `left-out.csv` without `enrolled.csv`. If 0.11.0 has already made a further correction, the doubt is lost.

**Test.** `clerk.TestWhomAnOlderCorrectionLeftOutMayHaveMoved`. It was not run again with the program of 0.10.0.
