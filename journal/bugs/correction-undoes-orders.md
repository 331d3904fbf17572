# A corrected manifest undid every order

**Found by** a check that followed the manual on real processes, which a model ran on 0.7.0.

**How it showed.** Clerks cancelled three letters before the opening, and the organiser then mended a typing error. The paper voter voted online too, and so did the dead.

**Cause.** `init` allowed a correction until the opening, because orders were thought to begin there. Replicas take them from their first start, and a corrected manifest has an empty log.

**Fix.** `roll.served` decides between the two under a lock. `cancel` marks the roll there before it sends, and `init` refuses a marked roll for another manifest. If the correction came first, `cancel` refuses the old manifest. Before the opening a clerk without that file is refused; that is the cost. The record is of version 2. `init` keeps a second one beside the keys, which knows a roll that was copied alone, and `freeze --preview` reads the organiser's.

**Test.** `setup.TestOfACorrectionAndAnEarlyCancellationOnlyTheFirstGoesAhead`.

**What we dropped.** Carrying the orders over needs two officials to sign each again. Refusing every order before the opening is one line, and leaves a dead resident's letter good at the opening. Having `init` ask the old replicas fails when they are stopped, and an order can come after it has asked.

**The first fix was broken** by a check of the fix, which a model ran: `init` took the correction with the copy of the roll that the guide has an office make. Each line now names the machine and the path of its roll, and a copy allows neither a correction nor an early cancellation. A second such check ran `init --secrets` on three machines, of which two took the correction. So an early cancellation needs the record that made a majority of the replicas.

**What is left.** A program that posts orders to the API by itself passes the record by. So does an `init` with copies of both the roll and the secrets, and no record at all.
