# Voters sleep through the close of an idle town (rank 2, new since 0.11.0)

**Promise.** C38, C4; issue 74 cause 1 ("The close must still outlast that pause"); issue 76 point 3 (a second device changes nothing).

**Steps.** A town is killed for 70 s, and two of its three replicas are back 21 s before its closing time. It waits its way back of 19.2 s, and closes on time. Twelve punctual voters who had joined are trying on a second device, and twelve more began after last call, over a minute before the closing time. All stay. Some of each are refused. The first are listed as `not-served`; the others are on no list, and the seal has no mark. 0.11.0 serves them all within 3 s. The control uses the first device, which has a ticket. It takes 6 minutes; CALL=720 gives the default last call.

**Cause.** `voter/pace.go`, `newPace`: any visit without a ticket gets `slackEnds = started + LastCall - 2 min`, as if it were a punctual voter's first. For a second device, and for anybody who begins after last call, that is past the close. `next` then pauses up to 30 s between single dials (60 s to the next live door), where the office allows 9 s. Only the hard stop shortens a pause, and the closing time does not. 0.11.0 gave slack only at large offices.

**A fix.** End the slack two ways back before the manifest's closing time too, by the device's clock (which can only shorten a pause).

**Runs.** Four of four lost somebody (last calls of 200, 300, 300 and the default 720 s): one of twelve second devices each time, and one or two of twelve later voters in the three runs that had them. The seal had no mark in three; with 720 s it said `cut-short`. The control lost none in four runs, and 0.11.0 none in one (200 s). The loss turns on random pauses, so repeat an exit of 0.
