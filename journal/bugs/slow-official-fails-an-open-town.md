# On a slow line, `declare-failed` recorded an open town as failed

**Found by** a model that ran the officials' commands on real processes, over a delayed line.

**How it showed.** The parent had missed an extension and was cut off from the town. The officials reached every server, with a round trip of 0.8 s. The declaration was taken, and 22 ballots with receipts were in no total.

**Cause.** The look for an extension had at most 2 s, and took no answer for no extension. A new connection needs three round trips.

**Fix.** The look ends when each replica has answered, or the client has given it up as silent. It has `--timeout` to itself, and at least 10 s.

**Cost.** A declaration takes 5 s, and not 2 s, if a replica that it asks is silent.

**What is left.** A replica that sends nothing for 5 s counts as not reached, whatever `--timeout` says. The parent now [asks the holders itself](extended-town-cut-off.md).

**Test.** `TestAnExtensionIsHeardOnASlowLineWhateverTheTimeout`.
