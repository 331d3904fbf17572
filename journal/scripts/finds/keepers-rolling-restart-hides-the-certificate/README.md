# After a rolling restart, a district no longer shows its certified result

**Promise.** guides/results.md asks for every office to run only until step 4 is done. Anyone can read the result. The journal's cost of the cross-check says only that such replicas "take no returns", and the changelog's table says nothing.

**Steps.** Certify, switch the towns off, and restart LV's replicas one at a time, as for a system update. Each answers 503 for `referenda/rail/paper`. `results` exits with 3 and says "The outcome is not known", although the disks hold the certificate. That lasts until the towns are started again; `leave-out` cannot name the last keeper. After `secrets destroy` at the towns it is for good. `may-stop` does say no, but says so on 0.11.0 too.

**Cause.** 805b889a: a replica that lacks its cross-check is `Retired`, and `Node.PaperTotal` refuses for a retired one. It does so even while its leader still runs and has never restarted.

**0.11.0** passes: "Passed (certified)". (There only a restart of a majority at once has this effect.) Run it with that release's driver.
