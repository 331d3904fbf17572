# An order reached questions whose logs did not have it

A vote has two questions, and the first closes earlier. A voter began the first in time and was kept out. She then took paper for the second, and could leave no notice for the first: the result said that fewer were kept out than had tried to say so.

The ballot box kept one bit for each credential, entitled or not. But an order goes only into the logs of the questions that are open, and the audit goes by each log. The same bit gave three more wrong answers.

- A death, a lost letter or a withdrawal after the first close barred the notice too.
- The line refused the closed question as "cancelled", so the client never signed a notice.
- Paper for the second question, while the first was in overtime, took a waiting voter off its list of those not served.

Letting the book of notices alone look past the cancellation would have mended none of the last two. The right to vote is now kept for each question, and an order changes it only where it stands in the log. That also removed a special case for letters that were issued after a close, and one for held lodgements.

`TestAnOrderForALaterQuestionLeavesTheNoticeForAnEarlierOne` and `TestPaperForALaterQuestionLeavesAVoterListedInOneInOvertime` failed before.
