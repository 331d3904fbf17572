# The district's keepers destroy their secrets beside an undelivered recount

**Rank 2**, or 1 for the recount that is lost for good. It takes one broken link.

**Promise.** Z4, Z11, and the changelog: "`secrets destroy` refuses while a return has yet to reach the district". The guide: "It destroys nothing unless the archive shows that the counts are final".

**Steps.** The result is certified as 32 to 15. G is cut from LV, and files a recount that gives 17 to 30. The archive is whole, and has that recount. Every office runs `secrets destroy`. LV and G refuse, and say to keep both running. All six keepers of LV destroy their secrets. LV then never gets ready, no `leave-out` helps, and the recount can neither arrive nor be certified. In the control the recount arrives, and every office refuses.

**Cause.** `checkDelivered` in `vault/current.go` looks only at the offices at or beneath the one that destroys (`m.Covers(h.office, office)`). The keepers of the district and of the town are needed for the delivery too, and have the same archive.
