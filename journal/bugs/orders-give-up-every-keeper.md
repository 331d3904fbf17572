# A waiting office took orders to leave out all its keepers

**Found by** a model that had not written the code, by reading.

**How it showed.** A wiped office had orders for both its keepers. The one that lacked the last entry came back first, and the office went on without that entry. That was in the simulator. A whole server takes an order only while another keeper answers, so there the two must be dark in turn. One run on real processes with both dark lost nothing.

**Cause.** The rule that one keeper must remain counted those that the log leaves out, and not those that orders had named.

**Fix.** It counts both. A named keeper that answers again no longer counts, so a mistaken order can be made good: the new order replaces it. The first form refused that if the keeper was back on empty disks (`TestOrderForTheLastKeeperReplacesOneForAKeeperThatIsBackEmpty`).

**Test.** `TestOfficeThatCannotStartTakesNoOrderForItsLastKeeper` lost its entry without the fix. `TestOrderSkipsNoKeeperThatIsBack` had demanded that both orders be taken. It now gives the second once the first keeper is back.

**Cost.** Officials who do not know which keeper will return must wait with the last order until one has.
