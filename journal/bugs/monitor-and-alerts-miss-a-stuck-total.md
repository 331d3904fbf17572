# The monitor and the alerts missed a stuck total, and raised false alarms

**Found by** a model that had not written the code, on separate processes.

**How it showed.** No alert fired for a seal that did not reach its parent, and the town's own monitor called all well. An extended province raised `NoRelay`. A single look showed links as the last look had found them. Of two pools below their floor only the larger was counted.

**Cause.** An office above the towns had a closing time in its metrics only if it was extended, and always had a count of relays. The monitor went by the status of a parent that it does not ask, and asked again only after a bad answer.

**Fix.** Every office exports the latest closing time beneath it, and only a town its relays. The monitor reads the parent's empty slot, always looks twice, and adds the pools up.

**Cost.** A single look takes a second more, and another round of questions.

**Tests.** `server.TestAnOfficeAboveTheTownsHasAClosingTimeAndNoRelays`, and three in `monitor/once_test.go`.
