# The whole federation

## The questions

One machine of 32 cores carries a twelfth of the federation at its peak, and is 80% busy with that. All 5,859 replicas do not fit on it: they need more threads than its kernel allows, and more memory than is left beside their voters.
So three questions need many machines. They were written down before any machine was borrowed.

1. Does `lanvale-rush.json` hold 40,000 ballots a second for 120 s on 320 server cores, where 0.7.0 took 464? The targets are a `service_s.p99` of 1.2 s, the federal total within 3 s though leaders are killed, and five million proofs, on three seeds.
2. Does it stay exact when a provider fails at the peak? A tenth of the servers lose power, a region is cut off across the close, and the machines of three whole offices are destroyed and replaced. Only separate machines lose unsynced writes together in that way.
3. Does a city hold 6,000 voters a second on three replicas of eight cores through its leader's death? Those replicas alone take three quarters of one machine, and their voters take more.

The smallest cluster that answers them has 40 machines of eight cores for servers, about 48 for four million voters, and three small ones to destroy.
