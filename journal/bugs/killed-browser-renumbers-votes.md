# After a killed browser, a voter who had not voted read "Vote 2 is saved"

**Found by** a model that tested the page in Chromium and Firefox against separate processes.

**How it showed.** Three voters cast for a gathering on one phone, and the second had his code forgotten. The browser was killed. His vote then vanished from the list, and the third took its number.

**Cause.** Chromium writes `localStorage` about once a minute. [The copy that lists a vote again](browser-lost-waiting-vote.md) had no number, and a vote without a stored code had no copy.

**Fix.** Each vote's entry is copied to the cache at Cast, and that copy stays when the code is forgotten. The page restores the entries first, and drops an older one that has the same number.

**Cost.** One more small write at Cast.

**Test.** "a browser that is ended keeps its numbers" in `page.TestBrowser`.
