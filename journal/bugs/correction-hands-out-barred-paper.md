# Paper ballots that nobody should get, or count yet

**Found by** models that had not written the code, on separate processes. Each test fails without its fix.

| How it showed, and the cause | Fix | Test | Cost |
| --- | --- | --- | --- |
| A paper voter who was cancelled as `died` or `other` got her other ballots in the correction. She must stay on its roll, and nothing kept the cause | The poll book keeps it, and `cancel` refuses | `TestAPaperVotersRowKeepsWhatBarsHer` | To undo it, officials cancel her again and reinstate her. Until then `list died` lacks her |
| A correction gave a question another one's id, and a resident got its ballot twice. The poll book knew only ids | It also has a hash of each question's words | The same | A question that gets new words and another's id still passes |
| One misread card kept a tray open, so a second card later passed under that name | The next scan's answer settles it | `TestATraysNameServesNoOtherPile` | A misread card that is left for later needs a new tray |
| The monitor asked for the returns of a withdrawn question, once any other had one | It looks at that question alone | `TestAnotherQuestionsReturnMakesNoWithdrawnOneDue` | None |

**Open.** New words under another's id are *reworded-question-gives-a-second-ballot*, and `TestARewordedAndRenumberedQuestionGivesNoSecondBallot` is marked. No fix was built. The same two manifests can mean that the id's own question was reworded, whose ballot she is owed, so a refusal would take her vote. A correction would have to name the question that each one continues, which changes a signed format.
