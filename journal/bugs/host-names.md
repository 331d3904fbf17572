# A silent name server, or a name's second address, stopped an office

**Found by** a model that tested 0.7.0 as separate processes, with name servers of its own.

**How it showed.** With the first of two name servers silent, restarted replicas never linked again, and `monitor` and `check` called every office down. With a silent first address, `vote` and `cancel` never tried the second.
A replica whose name had an IPv4 and an IPv6 address listened on one.

**Cause.** A resolver waits 5 s for a server, and every dial here ended by then, and began again with the first. Go shares a dial's time among addresses only if it has a deadline, and these dials were ended by cancelling. `Listen` takes one address of a name.

**Fix.** Every dial goes through `transport/names.go`. It asks the next name server after 250 ms, lets a look-up outlive its dial, keeps the last answer for when none comes, and tries addresses side by side.
An old address is safe, since the peer must prove its key. A replica listens on each of its name's addresses that the machine has.
The first fix listened on every interface, and a model that tested it found that a second server on the same machine and port then could not start.

**Not taken.** Longer limits: they would have to be over 10 s in every caller, and each would then notice a dead replica that much later.

**Cost.** A look-up that takes over 250 ms is also put to the other name servers.

**Tests.** `TestSilentNameServersArePassedOver`, `TestALookUpOutlivesItsDialAndServesWhileNoOtherDoes`, `TestADialGetsPastASilentAddress`, `TestAReplicaListensOnEachAddressThatItsMachineHas`.
