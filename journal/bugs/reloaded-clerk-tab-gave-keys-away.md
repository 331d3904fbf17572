# A reloaded tab of the clerk's page showed whoever had taken its port

**Found by** a model that had not written the code, in Chromium on real servers.

**How it showed.** Once `referendum clerk` had stopped, another user of the machine could take its port. A tab that was reloaded then showed that user's page, into which officials put their keys. A tab that the browser had frozen said that the program had stopped, although it ran.

**Cause.** A tab could not tell the program from another. It took any close of its WebSocket for the end, and after a reload none of its own script was left.

**Fix.** Each run has a key, and signs challenges with it. A tab asks for that proof when its socket opens or closes, and before each form. A service worker asks for it before every address of the run is loaded, and otherwise shows that the program has stopped. The browser is told to keep the worker's script, or the stranger could replace it.

**Cost.** One more request on loopback for each page and form. Each run leaves a small service worker in the browser.

**What is left.** A browser passes a service worker by in a forced reload, as with Shift, and asks the port for a new worker once a day has passed. So a stranger still gets a tab that is force-reloaded, or reloaded twice more than a day after the page was last used. The address of the entrance is not covered either, since a later run may get the same port. These limits are from the specification of service workers, and were not tried.

**Test.** `clerkpage.TestAClerksMishapsInABrowser`, in Chromium only.
