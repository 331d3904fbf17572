# What was tried against the bugs that take a liar

A model built and ran each of these, in the simulator unless it says otherwise. None was kept. [collusion.md](../collusion.md) has the bugs that were only argued.

| Bug | What was built | What happened |
| --- | --- | --- |
| *liar-beside-an-old-disk* | A light certificate also needs the signed reports of a shallow quorum | The first marked test passed. But a liar can really give two of four keepers the entry, and have the restored follower copy a longer log. That still forked, and is now `TestLyingLeaderForksNothingThroughARecovery` |
| The same | No light certificates at all | Both marked tests passed, and 30 other tests of the replica failed. An office could no longer go on without one of two keepers, or carry out an order to leave one out. Twenty entries on a thin line took three minutes |
| *leader-withholds-service* | A follower whose door has no word on a voter ends the term, and refuses that leader its vote | The marked test passed, and no other simulation failed. But a leader that answers each join and drops the ballots still served none of 40. The rule would also let one follower's bad link unseat a sound leader |
| The same | It also does so once a voter has waited 10 s | That second liar still served none of 40 before the close. An honest office never sealed in `TestAnExtensionInOvertimeGivesTheQuestionBackToThoseInLine` |
| *door-delays-its-voters* | A voter leaves a door after 3 s without a confirmation, in place of 20 | The marked test passed, and five others failed. Voters left honest doors, and eight went unserved. Confirmations were not made more frequent, and two doors for each voter were not built |
| *code-in-waiting-browser* | A vanished tab's pad is erased after 30 s, in Chromium | The marked test of a closed tab passed. But a tab that was only away for a minute no longer cast its vote |
| A replica holds an auditor for a minute | An exchange may fall only 6 s behind | On real processes, an audit of honest offices over 32 kbit/s ended as incomplete, with 80 of 120 ballots. With the minute it passed. Each ran once |

**Cost.** None, since nothing was kept. The last column has what each would have cost.
