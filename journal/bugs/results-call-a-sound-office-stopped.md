# On a slow line, `results` said that a sound office could not take votes

**Found by** a model that ran the officials' commands on real processes, over a delayed line.

**How it showed.** With a round trip of 1.5 s, `results` said "This office cannot take votes just now", while 22 voters voted there.

**Cause.** A status had 4 s, less than the three round trips of a new connection. Hearing none was taken for a stop, although the office had just answered "not sealed".

**Fix.** An office is called stopped only if some replica gave its status. The command and the monitor wait 5 s for one, as the client does.

**Cost.** A round of the monitor with a silent replica takes 1 s longer.

**Test.** `TestATownOnASlowLineIsNotSaidToBeStopped`.
