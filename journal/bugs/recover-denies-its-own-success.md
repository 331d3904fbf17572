# On a slow line, `recover` denied that the office had taken its share

**Found by** a model that ran the officials' commands on real processes, over a delayed line.

**How it showed.** With a round trip of 1.2 s the office sealed, and 30 s later the command exited with 1: "the office did not take the share".

**Cause.** Each wait for the seal was given up after 1 s, to send the share again. The deadline then fell into a sending, whose error was worded as a refusal.

**Fix.** One wait for the seal goes on beside the sending. If the first sending has no answer, the command says that the outcome is not known.

**Test.** `TestASealIsAwaitedOnASlowLine`.
