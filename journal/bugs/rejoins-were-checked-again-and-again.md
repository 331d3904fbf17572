# Voters who joined again and again took a city's turns

**Found by** a model that had not written the code, in a run on twelve machines with a power cut.

**How it showed.** About 20,000 voters were at a city's doors, and each joined again every 3 s. The leader's turns took 19.6 of 20 s, and it served 20 to 130 voters a second although its links were free. In samples of the stack, single checks of signatures were a third of the leader's turns, and most of a follower's.

**Cause.** A guestbook needs no join of a voter whom the log has, unless the logged request is forged. Each new join has another request, so each replica checked the logged one anew for every join.

**Fix.** A replica remembers its verdict on a logged request, until it next sweeps the served voters out. The verdict depends only on the request's bytes, so no replica's state or seal changes.

**Test.** `ballotbox.TestALoggedRequestIsCheckedOnceHoweverOftenItsVoterJoins`, with a forged and a genuine request.

**Cost.** About 150 bytes for each logged voter who has joined again.

**What is left.** The run has not been repeated with this fix alone, and the collapse had other causes too. The leader still checks each repeated join that another door passes on, singly and in its turn, since a false one could displace the true one. By our count that was a tenth of those turns, and a batch would save most of it.
