# A silent office passed for closed

**Found by** models that had not written the code, in the simulation and on real processes.

**How it showed.** Town A was cut off from its parent from before last call, and its leader restarted just before the closing time. Town B published its count while A still took voters' word for 14 s. The same happened if A, or an office above either town, was down. That was a regression, since 0.9.0 refused everybody. The embargo also waited for an extended town that had gone down, and did not make an extended town wait for one with an earlier closing time. One follower with a bad link could lift its town's embargo, and so could a restart of the parent after an extension. `recover` advised a share from a backup, and that was not held back at all.

**Cause.** [The embargo](../embargo.md) waited only for offices that had spoken since last call, and had a round for each closing time.

**Fix.** There is one number for each question: the earliest closing time of a town that may be open. It starts at the planned time, and only a majority's word, a logged extension, a seal or a recorded failure moves it on. `recover` names the embargo, and the town takes no share under it.

**Tests.** `TestSilenceSinceBeforeLastCallLetsNoCountOutEarly`, `TestAnExtendedTownHoldsNoCountBackThoughItIsDown` and `TestAnExtendedTownWaitsForOneWithAnEarlierClosingTime` fail without it.

**Cost.** One dead town delays every count until officials record it as failed, or until the hard stop, which is ten minutes by default. The total needed that declaration before too. A dead parent delays its own towns' counts until the hard stop. A town that will stay down cannot be told from one that is cut off and open, so there is no narrower rule.

Two tests demanded a count while another town was silent. `TestATownThatIsRecordedAsFailedHoldsNoCountBack` now has a declaration, and the same limit. `TestWithAllRelaysDeadForGoodEveryVoterIsServed` demands within its old limit that the count lacks nothing else, and the seal at the hard stop.
