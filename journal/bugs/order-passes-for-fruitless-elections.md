# A start by order overlooked the one replica that had an entry

**Found by** a model that had not written the code, by reading.

**How it showed.** One of an entry's keeper offices was given up by order. Of the other, one replica still had it, and said so during the election. The candidate took it for a liar, and overwrote the entry.

**Cause.** A candidate [overlooks such a minority](lying-keeper-ends-each-election.md) after eight terms without an entry. An order leaps over far more.

**Fix.** A leap is a multiple of 256 terms, and only the remainder counts as elections.

**Test.** `TestOrderOverlooksNoReplicaOfAnotherKeeper` lost its entry without the fix.

**Cost.** The replicas restart to fetch that entry, and then need the order again. A lying keeper can bring that about eight times.
