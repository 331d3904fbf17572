# The page moved under a voter's finger

**Found by** a browser test, whose taps were then repeated. A model that had not written the code listed that as an eased test.

**How it showed.** A button moved between the aim and the tap.

**Cause.** What changes by itself changed its height: the download's bar, the count of waiting votes, the status and the cards. A page that got shorter also scrolled.

**Fix.** Those keep their height until the next screen, and the count and the status have their space from the start. Stop has a row of its own. The tests tap once again.

**Cost.** Some blank space. An error, or a card that comes or goes, still moves what is below it.

**Test.** `page.TestBrowser`, "the page keeps still", with `-long`.
