# `may-stop` called a stop safe that took the office down

**Found by** a model that had not written the code, on separate processes.

**How it showed.** It exited with 0 although the two replicas that stayed could not reach each other, or any other office, or although a keeper's disk was full.

**Cause.** It counted every server that answered the command.

**Fix.** It goes by the links in each staying replica's second status, and does not count a keeper that raises an alarm. A status only counts its missing links, so the worst is assumed of them.

**Cost.** The command takes one second more, and can object to a stop that would have been safe.

**Tests.** `preflight.TestAStopIsJudgedByLinksAndAlarms`.
