# The lead bounces for clients that are served anyway

**Rank 2,** new since 0.11.0. It breaks "A broken route that no client minds unseats nobody" (replica/stranded.go), and "That costs one handover" (CHANGELOG.md).

**Steps.** A town has five replicas. The routes 0-1 and 2-3 are broken, and replica 4 has none to other offices. Officials reach all five, and give an order every two seconds. Each takes 0.3 s. The lead moves between 0 and 2 every four seconds, for as long as orders come. Each handover voids the runs under way, and near the close it delays that by a way back. In the control replica 4 keeps its routes, and takes the lead once.

**Cause.** Commands ask all replicas side by side, and a stranded replica counts one copy of any request as a sign that a client needs it, for ten seconds. Each leader strands another replica, and the one that hears all is not fit to lead. With three replicas and one broken route, the first order costs one needless handover.
