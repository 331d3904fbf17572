# A repeated command denied what the first had done

**Found by** a model that had not written the code.

**How it showed.** A second `reinstate` failed if the resident had paper for some question. A repeated replacement did not name its spare once another desk had cancelled that. A list of ids that was read again refused a resident who had got a third letter since.

**Cause.** Each looked only at the resident's latest state.

**Fix.** They look at all of her cancellations and letters.

**Cost.** A few more requests for each order.

**Tests.** `TestARepeatedReinstatementIsTheFirstEvenWithSomePaper`, `TestAnInterruptedReplacementIsFoundBehindAnotherDesksOrder`. The third letter has none.

**Still open,** and not tried: a resident who moves away and back cannot be admitted under her own id, and the card of a replacement letter is shown under the id of the spare.
