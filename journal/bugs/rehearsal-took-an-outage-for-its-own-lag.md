# A rehearsal took an office's outage for its own lag

**Found by** CI, where `faults/stale-line-note` was called void on an idle machine. The power cut on one machine had been void three times in the same way.

**Cause.** A simulated page enquires 5 s before its voter presses Cast, and she waits for the answer. The lag was the whole time from her planned arrival to her start. So an office that was silent for over 6 s gave a lag of over a second, and the rehearsal blamed its own cores.

**Fix.** The history has each enquiry's length, and the lag leaves that out. The wait still counts against the system, in `wait_s` and in the share that is served.

**Cost.** A starved generator's slow enquiries no longer add to its lag. Its late starts still do.

**Test.** `figures.TestAPagesWaitForItsOfficeIsNoLagOfTheGenerator`.
