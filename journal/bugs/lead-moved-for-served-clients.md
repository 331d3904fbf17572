# The lead moved for clients that a majority had already answered

**Found by** a model that had not written the code, on real processes, an hour after [the fix](stranded-follower-held-up-officials.md) that caused it. No release has it.

**How it showed.** A town of five had the routes 0-1 and 2-3 broken, and replica 4 had none to other offices. Officials reached all five, and each order took 0.3 s. The lead still moved seven times in 30 s. With three replicas and one broken route, the first order cost one needless handover.

**Cause.** Commands ask all replicas side by side. A stranded replica took one copy of any request for a sign that its sender needed it. Each of those two leaders strands another replica.

**Fix.** Only a sender that goes on can need this replica. So an errand counts once it comes again after a second, which is also when it is passed on. A look-up counts at the tenth about one resident within ten seconds. See `isOverdue` and `noteLookUp` in the package `office`.

**Cost.** A handover that is needed comes one or two seconds later, or after another office's next pause of up to 4 s.

**What is left.** A single read of the paper total, or of a withdrawal's final orders, still counts, since some commands ask for those only once. So does an order that takes over a second for another reason, and whoever repeats a look-up on purpose. If every replica that is fit to lead strands another, such requests still move the lead back and forth.

**Test.** `TestClientsThatAreServedMoveNoLead`.
