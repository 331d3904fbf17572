# A voter who came after the law's deadline was counted

**Found by** a model that had not written the code, on real processes.

**How it showed.** The plan named a `deadline`. On a calm evening a resident first ran `vote` 85 s after it, and her ballot counted.

**Cause.** `freeze` turned the deadline into a closing time, and the manifest did not say which the plan had named. An office took everybody until it closed.

**Fix.** Manifest 7 says whether last call is *firm*. `Line.missedDeadline` then refuses a voter if three things hold: her own device dates her after last call beyond doubt, the office has no earlier request of hers, and it has no sign that anybody was kept out. The last is the rule by which the doors shut: an interruption or a faint sign whose way back reaches past last call, or a straggler. A waiting room that holds voters is such an interruption.

**What was not chosen.** To excuse everybody after any interruption of the evening is simpler, but a failover of 3 s, a minute before last call, would then void the deadline. To refuse in spite of an interruption would lose a punctual voter who has changed to a second device.

**What failed on the way.** The first version made a test with a `deadline` firm too, which `freeze` then refused for its unusual form. The second verifier also had that form without the new fields, and refused every manifest with a test. A test is now never firm.

**Cost.** Nine bytes for each question in the manifest. After trouble around last call, honest latecomers still count until the closing time. A punctual voter whose first device reached no server, in an outage that the office has not seen, is refused on a second device. She can still vote on the first. A latecomer who lies about her date is believed, as before. A manifest of version 6 does not say what its plan named, so it behaves as before.

**Tests.** The script `line/testdata/deadline.txt`, and `setup.TestAPlanMayNameTheVotersDeadline`.
