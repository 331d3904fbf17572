# A leader whose entries could not leave kept leading

**Found by** a model that read 0.7.0, and shown on real processes by another.

**How it showed.** The leader's connections for entries went silent, and it could open no new ones, as behind a firewall whose table is full. It led on, and none of 24 voters was served.

**Cause.** Heartbeats have a connection of their own, and nothing watched the other.

**Fix.** A leader hands over once no majority has taken an entry for 5 s, and its links to those followers have broken meanwhile. A link that is only slow does not break, so that leader stays.

**Test.** `replica.TestLeaderWhoseEntriesCannotLeaveHandsOver`.
