# Two desks admitted two residents with one spare

**Found by** a model that had not written the code.

**How it showed.** The second desk was told that the letter was good, and `list` at a desk that lacked a newcomer's row left her out with status 0.

**Cause.** Both orders had the same bytes. `list` compared only the frozen part of the poll book with the office.

**Fix.** An admission's sender is a hash of the card and the resident's id, and the office confirms it only to that sender. `list` refuses unless the supplement has as many residents as the office has admitted.

**Tests.** `followDeskGuide`, `TestASealedListIsRefusedIfItCouldLackANewcomer`.

**Cost.** An admission that 0.9.0 sent is [repeated on the officials' word](old-admission-could-not-be-repeated.md).
