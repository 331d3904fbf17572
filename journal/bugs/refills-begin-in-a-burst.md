# A returned machine was sent its whole backlog at once

**Found by** a model that counted the messages of the power cut on one host, by their kind. It had not written the code.

**How it showed.** Two machines came back after 45 s. Their links had a queue of 0.9 s for the next 20 s, although refills were supposed to give way. Three towns had a leader only after 15 to 22 s, and served again after 24 to 32 s.

**Cause.** A refill began with a window of 4 MiB, and the first sounding comes a second or two later. Each of 44 copies lacked less than that, so all 35 MB were in the kernels' buffers before any budget applied.

**Fix.** A refill begins with one piece of 32 KiB, or one entry. It doubles at once only if that arrives within 0.1 s, so the refills of a machine stop growing when they fill its link together. Behind a queue the pieces are 8 s apart from the start. A returning replica's own log begins in the same way. [full-links.md](../full-links.md) has the runs.

**Cost.** A keeper that is over 0.1 s away, and that its office can spare, takes 14 s to reach the full window.

**What is left.** A machine with hundreds of copies still gets one entry for each at once, and the refills then take all that its senders' links have to spare. On twelve machines, service still fell to half at the power's return.

**Test.** `replica.TestRefillOfACopySendsLittleUntilItsPiecesArrivePromptly`. Without the fix, 5.6 MB leave in the first 2 s. The small beginning of a replica's own log has no test of its own.
