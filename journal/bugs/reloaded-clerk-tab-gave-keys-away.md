# A reloaded tab of the clerk's page showed whoever had taken its port

**Found by** a model that had not written the code, in Chromium on real servers.

**How it showed.** Once `referendum clerk` had stopped, another user of the machine could take its port. A tab that was reloaded then showed that user's page, into which officials put their keys. A tab that the browser had frozen said that the program had stopped, although it ran.

**Cause.** A tab could not tell the program from another. It took any close of its WebSocket for the end, and after a reload none of its own script was left.

**Fix.** Each run has a key, and signs challenges with it. A tab asks for that proof when its socket opens or closes, and before each form. Without the proof it moves, with its text, to a `blob:` address, from which no reload leads back. A service worker asks for it before every address of the run is loaded, and otherwise moves the tab in the same way. The browser is told to keep the worker's script, or the stranger could replace it.

**Cost.** One more request on loopback for each page and form. A tab of a program that has stopped keeps its text, and loses its colours. Each run leaves a small service worker in the browser.

**What is left.** A browser asks the port for a new worker once a day has passed. So a stranger still gets whoever opens an old address twice, as from the history, more than a day later. That is from the specification of service workers, and was not tried. The address of the entrance is not covered either, since a later run may get the same port.

**Test.** `clerkpage.TestAClerksMishapsInABrowser`, in Chromium only.
