# `deploy keys` leaves an entry with the providers that the inventory had at first

Rank 2. Promise: without a waiver, a town shares no provider with its relay or holder (docs/reference/plan.md#waivers).

**Steps.** Make the keys, then fill in the inventory's column `provider` with one name for all, and repeat `deploy keys`. `freeze` and `deploy hosts` pass with no waiver. Keys that 0.11.0 made do the same. The other way round, `freeze` still refuses after the inventory was mended, and names a provider that it no longer has.

**Cause.** Only a new entry gets its providers (`KeysConfig.create`).
