# The public results showed the password of the office's proxy

**Found by** a model that had not written the code, on real processes.

**How it showed.** With a Windows login such as `TOWN\desk` in `HTTPS_PROXY`, no office was reached, and the results' JSON gave the whole address as the reason.

**Cause.** The library could not parse the backslash. It put `http://` in front and tried again, which moved the password into the path, where nothing hides it.

**Fix.** The login is cut off at the last `@` before the library sees the address, and is used as it was typed. A message names only the proxy's host and port.

**Cost.** None.

**Test.** `transport.TestAProxysLoginIsUsedAsTypedAndNeverShown`.

## Two callers passed the fix by

A model that had not written the fix found that the look at the waiting room and `page --check` still used package http's own transport. With `P@ssw0rd#1`, part of the password went to the name server and into a message. With a Windows login, neither reached its server. Both now use `transport.Web`, and the linter forbids the default client everywhere. `native.TestTheRoomIsReachedThroughAProxyWithAnyLogin` shows it.
