# A housemate's Cast at last call cost those in line their votes

**Found by** a model that tested the page in Chromium against separate processes.

**How it showed.** A vote waited on a shared phone, and a second voter pressed Cast in the last second before last call. He was served, and the first vote was not.

**Cause.** [To declare a household's work](page-too-slow-for-its-batch.md), the page began each waiting vote anew. That try began after last call, so the office did not wait for it.

**Fix.** From a minute before the manifest's last call, the page ends no join for that.

**Cost.** From then on, and during an extension, a vote that was in line first declares less work than its household needs. On a very slow phone its batch may go without it.

**Test.** "a housemate ends no join near last call" in `page.TestBrowser`.
