# `extend` takes one question of a group, which changes the adopted text

**Rank 2.** It takes one slip. It was a lead in `ops/README.md`, and is not among the known issues.

**Promise.** E13 (a group's questions have the same times), E14 (voters see a group as one item), and the purpose of the embargo.

**Steps.** Officials extend B, and name only the initiative. The command confirms it with no warning. The counts of the counter-proposal and the tie-break come out while B still votes. Thirty voters there are counted for the initiative, and refused in the other two. Once those counts are out, no order can mend it. The initiative is adopted. In the control all three are named: no count comes early, and the same voters turn the tie-break to the counter-proposal.

**Cause.** Neither `cmd/referendum/extend.go` nor `record.NewExtension` looks at `GroupOf`.
