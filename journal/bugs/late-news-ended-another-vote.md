# Late news of a held ballot ended another vote

**Found by** a model that had not written the code, by reading.

**How it showed.** The screen of a held ballot asks its office for news. If the voter went on to another question meanwhile, the late answer took her back. By reading, it also stopped a vote that she had just cast.

**Cause.** The page checked that the screen was still showing before it asked, and not after.

**Fix.** It checks again when the answer comes, and drops one that is not wanted.

**Test.** A step of "a question that opens later" in `page.TestBrowser` fails without the fix.

**Cost.** None.
