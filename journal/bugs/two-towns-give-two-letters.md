# Two towns with separate lists give a resident two letters

**Found by** a model that had not written the code, by reading it. **It is still open.**

**How it shows.** A resident is on two towns' separate lists, or is on one while another town admits her as a newcomer. She gets two letters. `roll compare` finds both cases, but nothing demands that towns run it.

**What was tried.** The comparison could be a condition of `freeze`. To see what that would do, [a script](../scripts/false-doubles.py) ran `roll import` and `roll compare` on 30 towns of 12,000 residents, of whom nobody lives in two. Each town numbers its residents from 1, and the commonest given name and surname have 3.1% and 0.9%. The comparison refused 32 namesakes with the same number. That grows with the pairs of towns, so 1,800 towns would have about 119,000, and no such federation could ever freeze a vote. The rule was therefore not built.

**What could still work.** A plan could say that ids are common, and `freeze` could then compare. That is again an option that an honest slip leaves out. It also needs a roll that carries check values, from which the organiser and the operators could learn any named person's town. Two towns that both admit one newcomer would need a register of admissions too; see [one-resident](../one-resident.md#the-limit).

**Test.** `clerk.TestNoResidentOfASeparateListIsAdmittedAsANewcomer` is marked.
