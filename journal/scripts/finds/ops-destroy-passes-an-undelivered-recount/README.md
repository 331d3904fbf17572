# `secrets destroy` takes a count for final although the archive has a filed recount that no certificate has seen (rank 2)

**Promise.** Q1 (a filed return reaches the district and counts exactly once); Z4 and Z11; guides/backup.md ("It destroys nothing unless the archive shows that the counts are final").

**Steps.** The vote is certified as carried, 32 to 15. The line between B and the district fails. B files a recount that makes it 17 to 30; `return` exits 3 with "all is filed ... The offices go on sending". `archive` exits 0 and has that recount, and the audit notes that it "has not reached the district". `secrets destroy` then destroys all secrets of B, and of the district. Neither can start again, so the recount can never be delivered or certified. `results --archive` says "Passed (certified)" for good, with no word of a later return.

**Cause.** `readHoldings` (vault/current.go) looks for a return after the last certificate only in the *district's* book. `lacks` is content if a filing is `here || above`, so one that is only in the town's book passes. Fix: refuse if any archived book at or beneath a district has a return that the district's book lacks.

**Control.** With the line whole, both commands refuse: "a return of rail has come since the archive's last certificate". Shown 2 of 2 times, and once more without `--refuse-notices`, with the servers' clocks a day ahead.
