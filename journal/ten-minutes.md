# Ten minutes between last call and the close

## The problem

An office learnt that its voters' network had failed from the loss of its line. With lodging a quiet office has no line. In a simulated village, 40 voters began in the last 7 s before last call, during an outage that ended 3 s after the close. The old rules served all 40, and lodging none.

| Option | Judgement |
| --- | --- |
| Keep some voters connected as sentinels | It brings back the waiting that lodging ends |
| Take arrivals that stop for an outage | At a village they stop for hours |
| Tell voters an earlier deadline than the close | Chosen. It needs no sign of the outage |

With last call ten minutes before the close, all 40 are served, after an outage of 19 s and after one of 9 minutes. 0.8.0's default gave the same ten minutes, as overtime, but only after an outage that it had seen.

## What it costs, and leaves

Every total comes ten minutes after the voters' deadline. Anybody can still vote in those minutes, as in the 8 s before. An outage that outlasts them is still unseen, and so is a shorter one under a plan that chooses a shorter `last_call`: both stay *outage-without-a-trace*.
Plans before version 4 keep their default of 8 s, since one that is open for under ten minutes would be refused otherwise. Scenarios keep their own times.
