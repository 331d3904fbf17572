# Exports broke their standards

**Found by** a model that had not written the code, on real processes of 0.9.0.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A village whose paper was counted in the next canton was delivered as fully counted with none, and its host with too many | A circle cannot span two deliveries | Neither circle is ever fully counted or has a turnout, and the host's names its guests. Refusing the return was rejected: a true count must be taken | `ech.TestNoCircleIsFullyCountedWhosePaperHasCrossedTheBorder` |
| The majority of people and cantons had the code 4 | Any areas gave 4 | It is 5. The meanings come from other programs' bindings, since the standard's text was not at hand | `ech.TestACantonDeliversItsPartOfAFederalGroup` |
| One delivery had the questions of two days | It took the latest day | Each day has its own, and the command asks which is meant | `ech.TestEachPollingDayHasItsOwnDelivery` |
| A NIST report ended before the paper polls did, as reading showed | It took the online close | Both formats take the day from one function | The same |
| The heading `Official number` was ignored, and two towns could have one number | One spelling, and no comparison | Every optional heading may have a space or a hyphen for its underscore. A repeated number is refused before the freeze | `setup.TestOfficialNumbersAreReadUnderAnySpellingAndNameOneTown` |

**Cost.** None that is known.
