# A second status column is still ignored under the names that Power Query and Polars give it

Rank 3, no fault. Another case of `second-status-column`, so by its code 0.11.0 has it too.

**Promise.** That page: the check "includes the names that programs give to a repeated column".

**Cause.** `notOfAHeading` strips only digits, `_x` and `_y`. Excel's merge writes `Tabelle2.status`, and Polars' join `status_right`.

**Steps.** `return --sheet` with `status=ok` and `counting` under either name files the row. Under `status_y` it is refused.

The same pattern strips `%`, so an honest column `Counted %` with 100 is refused, with advice to write yes there.
