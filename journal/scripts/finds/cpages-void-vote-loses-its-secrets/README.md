# After a withdrawal that became known late, the secrets of a void vote are destroyed

**Rank 2.** The destruction is new since 925164e7.

**Promise.** `secrets destroy` refuses while a withdrawn vote can be corrected, since a correction has the same secrets. `freeze --follows` takes no withdrawn question for finished.

**Steps.** B withdraws while its line is down, and is recorded as failed. It comes back and makes its return, and the results say that the vote is void. With that archive every office destroys its secrets and its backup, and the next manifest calls the question finished. In the control the total names B, and both refuse.

**Cause.** `vault.checkTotals` and `correction.Counted` look only at the seal's `Withdrawn`. The first also lets a void vote pass without a certificate, and the decision now knows of the return.
