# The page gave false reasons for a ballot that officials had withdrawn

**Found by** a model that had not written the code, in a real browser.

**How it showed.** Officials cancelled and reinstated a voter whose ballot was held. With her office out of reach, a later visit said "This vote was stopped". After the close it said that her office "did not get it".

**Cause.** The page knew of the withdrawal only while the office answered, although the wallet had that answer. And it took any refusal after the close for a ballot that had never come.

**Fix.** Without the office, the page goes by the office's last word in the wallet. A ballot for which the office has signed, and which it refuses after the close, is called withdrawn.

Two leads of the same kind are mended in the check of the count, and have no test. It now says, as `verify` does, that the vote was withdrawn at other offices. For a held ballot it names the archive once the servers run another vote.

**Test.** Two steps of "a village's news" in `page.TestBrowser` fail without the fix.

**Cost.** None.
