# Where the time goes

## The questions

These were written down before any machine was borrowed. One machine carries a twelfth of the federation, and there the voters, the replicas and one disk share everything.
The last runs at [full size](full-size.md) were of 0.9.0. They gave the total's time, but not that of its steps, and a voter has since come to cost about 1.7 times as much.

1. When have half, 90% and all of the 1,953 offices finished each phase of `lanvale-rush.json`, and how far is that from the hardware's limit?
2. Until the 90%, do the servers compute, send, sync or wait? All 1,800 towns mix and count in the same second, and 0.9.0's links then stalled for an unknown reason.
3. Who holds the total back, now that the close follows one rule, and that the embargo makes every count wait for the last town?
4. Where are the slowest 1% of the voters: in the capital, in villages, or on certain machines?

0.9.0 kept 58 machines of eight cores 70% busy, and collapsed on 40. So the smallest cluster that should answer these has about 88 for the servers.
The voters get 52, since 45 were once saturated. There is one run, with a seed that has not been used.
