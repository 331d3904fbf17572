# Orders after a seal changed how many dropped ballots were weighed

**Found by** a model that had not written the code, on real processes.

**How it showed.** Two newcomers were admitted after the online close and voted on paper. Six dropped ballots were then weighed as four, and a lead of five was certified as carried. In a vote under manifest 5, six voters whose ballots had been dropped voted on paper, and the result was certified as undecided because of those same ballots. With two such voters, a village had to open their two paper ballots, although the lead was three. Both recounts also listed no cancellation that came after the close.

**Cause.** The decision took a seal as the last word on its town's roll, although orders go on until the paper polls close. The cap on those who are left out subtracted the late paper voters, but did not add the late newcomers. And a seal of version 4 is made before a dropped ballot can give way to paper.

**Fix.** A certificate of version 4 allows for the late orders. The cap takes every spare letter as given out. Under manifest 5, `certify` recounts the towns below their floor with their late orders, and states how many ballots are still dropped. Both recounts hold that number against the same orders. The results go by `Canvass.DroppedAt`, and say how many voters such orders took out. Both recounts list the late cancellations.

**What failed on the way.** The returns alone cannot give the number: six late paper voters may or may not be the six whose ballots were dropped. Changing the rule in place would have made an audit call a certificate of 0.11.0 a forgery, and could have made a rebuilt replica refuse a small count that its office had taken. So version 3 keeps its rule, and `certify` replaces such a certificate only if its outcome differs. Our first fix took such voters off the dropped ballots, but left them among those not served. A random test against a plain model then found 2 of 240 votes that a withdrawal left void because of them.

**Tests.** Those of `audit/late_dropped_test.go` and `audit/model_test.go`. The second verifier reads their archives too.

**Cost.** A new version of the certificate. Near full turnout, `could_change` can count up to a reserve of unserved voters who have since voted on paper. Under manifest 5, `certify` must read the towns below their floor if the outcome depends on them, and a result gives only the most that were dropped until it is certified. Under that manifest, a district whose seal has only sums still weighs those voters against a withdrawal. An audit of an older vote accepts a small count that either rule allows.
