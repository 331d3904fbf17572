# Another tab's vote could be taken off the list

**Found by** a model that used the page in two tabs of Chromium.

**How it showed.** A second tab said that a vote was waiting for its code, and offered "Remove this notice". After that press two voters were both "vote 1", and a reload dropped the first vote without a word.

**Cause.** The card asked only whether its own tab could carry the vote on.

**Fix.** It also asks whether any tab has its turn at that wallet, each second and again at the press. Such a vote is shown as going on in another tab, with nothing to remove.

**Test.** `page.TestBrowser`, "another tab's vote has no notice to remove".
