# A name's IPv6 address hid that an office had hung up

**Found by** a model that tried to break [the fix for a line without a route](no-route-taken-for-hanging-up.md), on real processes. That fix had caused it.

**How it showed.** A town without IPv6 had two distant neighbours whose names have both kinds of address. They were stopped before last call. The town took them for silent, waited for its hard stop, and called 160 non-voters `uncounted`.

**Cause.** A dial that failed at all its addresses gave the first error. That was IPv6's lack of a route, and not IPv4's refusal.

**Fix.** It gives the error of the address that last worked, or else of an IPv4 address.
We decided against joining all the errors: a firewall that refuses IPv6 would then make an outage of IPv4 pass for a hanging up, which loses voters.

**What is left.** By reading: a replica with IPv6 alone, which has never got through by dialling such a name, still takes its refusal for a silence. Among several IPv4 addresses of which none has worked, the first error decides.

**Test.** `transport.TestAFailedDialIsJudgedByTheAddressThatWorkedOrElseByIPv4`.
