# An extension of the paper polls hid an online one

**Found by** a model that had not written the code, on real processes.

**How it showed.** After `extend LV --paper`, the town A was extended online until the same time. The district's results said that online voting had closed, while A took ballots.

**Cause.** Each office kept and passed on one announcement for a question, the one with the latest time. An online extension that was no later was no news.

**Fix.** An office passes on the latest announcement of each kind, online and paper, and a parent holds an online one against the online time that it knows. That also covers a sister town's online extension. The answer says which kind it has noted, since both can name the same second.

**Cost.** One byte in that answer, and one more entry in each log above.

**Test.** `simulation.TestAnExtensionOfThePaperPollsHidesNoneOnline`.
