# Where all machines were short, the lead moved from one to the next

**Found by** a model that had not written the code, by running the handover for a full link on and off.

**How it showed.** With one of ten machines dark and the rest nearly full, 27 offices made 45 handovers. The slowest hundredth of the voters waited 57 s, and 26 s without any handover.

**Cause.** A replica offered to lead whenever it had no queue just then. On a link that is nearly full, the queue comes and goes.

**Fix.** It offers that only 15 s after its last long queue. [full-links.md](../full-links.md) says why the handover was not deleted.

The largest towns had the opposite trouble, and never left a full machine. A refill of any copy that their leader kept for another office excused its queue. That excuse is deleted, since such a refill goes on whoever leads.

**Cost.** After a burst that fills all links, a leader on a machine that stays slow moves up to 15 s later.

**Tests.** `replica.TestTheLeadDoesNotMoveToAPeerWhoseQueueComesAndGoes` and `TestLeaderBehindAQueueHandsOverWhileItsPeerFetchesACopy`.
