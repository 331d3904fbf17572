# A parent took its own trouble for a town's failure

**Found by** a model that had not written the code, on separate processes.

**How it showed.** Officials declared an office as failed while it served voters in its overtime. That was recorded in three cases, and 32 to 20 became 0 to 20: a firewall refused the parent's dials; the parent had itself been cut off for 16 s; a province in a tree of four levels was cut off from its region.

**Cause.** The parent's hearing ended as soon as its own links had failed, or after 5 s by its own clock, before any keeper could pass on an objection. And a region could not even link with most of its provinces' keepers.

**Fix.** Another office must bear the parent out. A hearing ends early only if a keeper finds the office down too. Otherwise it takes 5 s in which other offices have answered, and starts anew for a keeper that has just come into reach. A parent may link with its children's keepers.

**What failed.** A parent that was cut off now kept a declaration without end, and recorded it long after its officials had given up. Another model showed that. A declaration now lapses after 10 s at each replica, and so after at most 20 s, as `TestADeclarationThatOfficialsHaveGivenUpLapses` demands. And one replica's word stood for its keeper office, which failed a town when one data centre lost its route. Each replica now speaks for itself.

**Cost.** A dead office's failure is recorded about half a second later.

**Tests.** `TestAParentsRefusedLinksFailNoTownThatItsKeepersReach`, `TestAParentsOwnOutageFailsNoTown` and `TestAParentIsRelatedToTheKeepersOfItsChildren` failed before. The three scripts now pass. The tests' `declareUnheard` feigns the keepers' word too, and drops only the questions about its own office.
