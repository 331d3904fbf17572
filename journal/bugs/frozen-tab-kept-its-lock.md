# A tab that was frozen as it was hidden kept its vote from the tab in view

**Found by** CI, in which `the_tab_in_view_takes_over_from_a_hidden_one` failed once. A model that had not written the code traced it, and wrote the fix.

**Cause.** The page gave up its lock "in view" only after the browser had answered a question, and a frozen tab keeps its locks. On two busy cores that happened in 9 of 200 tries.

**Fix.** It gives the lock up in the event that hides it. That left 0 of 400. It costs nothing.

**Test.** The same one, which now holds the browser's answer back, and so fails every time without the fix.
