# A withdrawn town's paper is counted through its region, and the void vote is certified as carried

Rank 1, with two faults. Issue 75; J2, Q33; docs/formats.md: "No office takes a return of a named town unless that says `withdrawn`".

**Steps.** LV > R > {A, B}. B is cut off from R, and takes a withdrawal. LV logs it, and R does not, so `withdraw` exits 1 and says to keep B running. B dies. R records it as failed. LV's seal says `withdrawn-at B`, and the outcome is `withdrawn`. Then `return B --via R` hands in 20 to 2. R takes it, and so does LV. The vote is certified as carried, 70 to 42. One row reads "The vote was withdrawn; ... only its 22 on paper count". Both recounts note the withdrawal, and exit 0.

With `M6=1` (frozen by 0.11.0), LV's seal does not name B at all, although its log has the withdrawal and its results showed it before the close.

**Cause.** `Book.Judge` holds a return against `WithdrawnAt` only at the office to which it is handed. Neither `return`, nor the district's certificate, nor a recount holds the returns that count against the district's seal. Under manifest 6, `Parent.Apply` also reads its ledger only if its own sheet has a declaration, and not for a gap further down.

**0.11.0** loses the withdrawal even without the cut (ops/failure-erases-a-withdrawal). Shown twice, and once with M6. Both controls pass.
