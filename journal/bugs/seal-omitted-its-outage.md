# A town that came back after its hard stop left that outage off its seal

**Found by** two models that had not written the code, on real processes.

**How it showed.** A town was down from before last call until after its hard stop, and its replicas were half a second apart. Its seal called the non-voters uncounted, but listed only an interruption of no length.

**Cause.** Only the doors know for how long they were down. At the hard stop a new leader gave them 0.4 s to say so, and then closed without them.

**Fix.** No close is proposed until a majority of the doors has reported. The limit is gone. A close needs the answers of a majority anyway, over the same links.

**Test.** `simulation.TestASealListsAnOutagePastTheHardStopHoweverSlowTheLinks`, and the scripts `record/seal-omits-the-outage` and `limits/seal-omits-a-long-outage`. Nothing failed on the way.

**Cost.** Such a close comes up to one round trip later. While one replica is dead, a second that lies can now hold the close by withholding its report, as it already could by withholding its acknowledgements.
