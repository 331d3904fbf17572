# A door looked for a shared address that it had hidden from itself

**Found by** a model that had not written the code, by reading. The bug was never released.

**How it showed.** One dropout behind a proxy is [a sign of an outage](signs-that-reached-no-seal.md), and a door should know of a proxy from an address that two finished voters have shared. On a real server it never did. So behind a proxy that only voters use, one voter who hung up marked no seal.

**Cause.** `serveVoter` looked up the address of `admission.Client`, which is always empty, so that no handler or log can keep a voter's address. The simulator sets that flag by itself, and so could not notice.

**Fix.** It asks the connection beneath, as the ring does. No other caller in `internal/server` uses the hidden address.

**Cost.** A last dropout behind a proxy or a carrier's NAT now causes the needless mark that the documents describe.

**Test.** `server.TestAVoterMayBeBehindAProxyOnceTwoHaveFinishedFromHerAddress` fails without the fix.
