# Voters who came back early used up a gathering

**Found by** a model that tested real processes as voters would.

**How it showed.** With no fault, 42 voters were given the day's last gathering. 24 were back a minute before it, as the page tells them, and were mixed at once. The other 18 were on time, and were stranded.

**Cause.** A gathering was protected only from 45 s before it. Until then a run could take the whole line if the forecast expected more, and the forecast knows nothing of those who were sent home.

**Fix.** Once a voter has gone home with a time, no run empties the line from 90 s before it, or from six minutes before the day's last (`line/gathering.go`). A new leader assumes that somebody has, if the log has a voter who left.

**Cost.** A reserve may wait for a gathering that a rush has made needless.

**Test.** The last script of `line/testdata/gatherings.txt`.
