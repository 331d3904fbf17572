# A desk on a slow uplink never learnt what became of a long list

**Found by** a model that had not written the code.

**How it showed.** On 384 kbit/s, `desk scan --list` registered 2,048 cards and called them `UNKNOWN`.

**Cause.** The 5 s of silence ran from before the upload, and 24 uploads shared the line.

**Fix.** Bytes that the replica has acknowledged count as progress. The first registration goes alone, and if it takes over 2 s, so does each other. A registration's time limit grows by what its cards need on 32 kbit/s.

**Cost.** One more commit's time for a long list, and about 25 s more until a full registration is given up. Only Linux tells of an upload's progress.

**Tests.** `remote.TestAnUploadIsEndedOnlyOnceItStandsStill`.
