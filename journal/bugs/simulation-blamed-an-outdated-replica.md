# The simulation blamed a replica that a wrong clock had made start anew

**Found by** `TestStormAtTheCount` with seed 62, at commit fde1806e. Later commits shift the seeds, and that one passes.

**How it showed.** "A replica stopped with nothing wrong with its disk: TOP/0: another process has run as this replica".

**Cause.** The storm set that machine's clock 51 s ahead, and a process took its tenure from it. A later process had the right time, so its number was 49 s lower. It started without the one peer that knew the higher number, and heard of it 2 s later.
A replica then ends with `ErrOutdated`, and a server opens it anew. The tests of `replica` allowed for that, and the whole simulation did not. So the checker was wrong, and the product was not.

**Fix.** The simulation opens such a replica anew too, but only on a machine that has had a twin or a moved clock. Anywhere else the error still fails the test.

**Test.** That seed at that commit fails without the change, and passes with it.
