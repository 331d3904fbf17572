# A device whose clock is a minute slow sleeps through the hard stop (rank 2, new since 0.11.0)

**Promise.** C38 ("if the office works again before its hard stop"); issue 74 cause 1 ("nobody may sleep through the hard stop of an office that has room").

**Steps.** A town is down from before last call, and two of three replicas have a leader again 9 s before the hard stop. 24 punctual voters stay, on devices whose clocks are 60 s slow. Seven were lost (the seal has `uncounted`). With right clocks (the control) none was, nor was any under 0.11.0 with the slow clocks. 100 s.

**Cause.** `voter/pace.go`: `hardStops` rest on the device's clock unless an enquiry was answered, and an office that is down answers none. Otherwise dials are up to 9 s apart, and 18 s with a dead door, even when every dial is refused at once. By reading, a fast clock, or an extension that the device has not heard of, does the same.

**A fix.** Once a voter is past her slack, let a dial that was refused at once be followed by the next door at once; or state the limit in C38 ("one way back before its hard stop").

A second run lost eleven.
