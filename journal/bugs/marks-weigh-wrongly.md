# A mark weighed as other people than the office's own non-voters

**Found by** models that had not written the code, by reading and on real processes.

**How it showed.**

- A hamlet's `cut-short` weighed in `could_change` as the largest city's roll. So two voters could put a national result in doubt.
- A seal called 38 voters uncounted where `list not-served` had 36. One of the others had died, and one had moved and voted elsewhere.
- An office with `uncounted` took no notices, so nobody could learn how many had been kept out there.
- The rehearsal's checker never read `cut-short`.

**Cause.** `cut-short` was only a number of offices. `uncounted` was what the seal's other numbers left of the electorate, and those have no cancellation but for paper.

**Fix.** Both [marks](../../docs/formats.md#marks) give the entitled non-voters, and both recounts hold that against the log. A byte in the close's entry says so, and an older entry gives the seal that it gave before. Notices are taken under either mark, and are not added to it.

**Tests.** `TestAMarkIsOfTheEntitledAlone` has the new numbers beside those of an old entry. `TestAMarkWeighsAsItsOwnOfficesEntitledNonVoters` has the weight, and the second verifier's `decision.test.js` has false numbers for both recounts. The case of `TestALeaderCanLogOnlyTheNoticesThatCount` that demanded no notice now demands one. The checker's tests have a mark without any sign of trouble.

**Cost.** A seal alone no longer shows that `uncounted` is too low; the recount does. A program of 0.9.0 refuses a seal with either new number. The checker takes any fault, or two dropouts together, for a sign, so it catches a false mark only at a calm office.

**What is left.** A resident who was not served and then votes on paper is in both numbers, up to the area's absent. That can only add a needless doubt.
