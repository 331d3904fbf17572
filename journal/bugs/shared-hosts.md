# An office could share a host with its relay or holder, and nothing said so

**Found** by a model that read how relays and holders are chosen. One provider with three machines for a whole province has both sides of every secret on each.

**Cause.** Nothing looked at addresses.

**Fix.** `manifest freeze` now prefers relays on other hosts. It, `manifest show` and `check` name each office that still has a host in common with a relay or a holder, and say what follows. A practice on loopback addresses gets no warning.

**Not chosen.** To refuse such a manifest would stop a practice on a machine's network address, and prove nothing: two names can be one machine, and two machines can have one keeper.
Holders follow from the order of the offices, which both verifiers and every stored vote rely on, so they cannot be chosen by host.

**Tests.** `preflight.TestAnOfficeOnOneHostWithItsRelayOrHolderIsNamed`, and `preflight.TestRelaysAreOnOtherHostsWhereThereAreEnough`, which fails without the preference.
