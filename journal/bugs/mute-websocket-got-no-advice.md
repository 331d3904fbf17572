# A WebSocket that opened and stayed mute got no advice

**Found by** a model that had not written the code, in Chromium on real servers.

**How it showed.** Behind a proxy that passed the handshake and no frame, the page said for 90 s only that it was still trying.

**Cause.** `voter.Browser` took every socket that opened for proof that sockets get through.

**Fix.** Only a frame is such proof. After four sockets in a row that were given up without one, a plain request shows whether the office is there, and the page then advises another network. That takes 19 s in the test.

**Cost.** One request for every four mute sockets. An office that answers requests and is too slow to answer four joins gets the same advice.

**Test.** `voter.TestMuteWebSocketsAreToldFromASilentOffice`, and the shard "a mute WebSocket" of `page.TestBrowser`.
