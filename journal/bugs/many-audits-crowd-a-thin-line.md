# Many audits at once crowd a thin line

**Found by** a model that had not written the code, [on real processes](../scripts/finds/csecret-many-audits-crowd-a-thin-line/README.md). No release has the bug: it came with the holders' audit of a closed log. **It is open.**

**How it shows.** A town with twelve questions of 300 ballots, behind 256 kbit/s, sealed after 362 and 511 s. Its logs need about two minutes, and 0.11.0 took 21 s. Every total was right.

**Cause.** Not known for certain. Each question picks its own auditor, and pieces are sent again while the first copies still wait for the line. In the simulator the town sends 9.6 MB for logs of 4.8 MB, and seals after 323 s.

**What failed.** Renewing the auditors' time whenever a question is counted gave 308 and 472 s on real processes; its patch lies beside the script. Giving each auditor 24 minutes on a full line, in place of two, gave 8.8 MB and 334 s in the simulator. So it is not their time that runs out. One audit at a time has not been tried.

**Test.** `simulation.TestOnAThinLineTheLogsOfManyQuestionsAreSentAboutOnce`, which is marked.
