# Two slow devices of one voter ousted each other until the close

**Found by** a model that had not written the code, in a recorded storm and then on real processes.

**How it showed.** A voter had two devices on a line with a round trip of 1.4 s. After a restart of the office both dialled together, and each was told again and again that another had joined. Of such punctual voters, 5 to 10% were never served. 0.9.0 did the same.

**Cause.** A slow device sends one join by two doors. If the other device came between the two, the copy passed for a third and newest device, although its own had closed that connection. Both were then out, and came back in step.

**Fix.** The leader remembers the last five joins that had to give way, and their copies oust nobody. With only one, another model lost voters who had three devices.

**Test.** The last two cases of `line/testdata/one_join.txt`. Without the fix, the run goes on without her.

**Cost.** Up to five more requests in memory for a credential with several devices.
