# A copy of a card that is scanned during a wait is dropped (rank 3)

**Promise.** A second card of one resident is refused, and no card is dropped in silence.

**Steps.** On the clerk's page, scan two envelopes with the same card while the office is slow. The page says Accept, and tells the clerk to look up each card in the list, which has only Accept. In the control the second is refused.

**Cause.** `visit.scan` takes a repeated card whose answer is not shown yet for a form that was sent twice. The page's script now queues cards and sends each once, so that is a real second scan.
