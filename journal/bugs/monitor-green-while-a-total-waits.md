# The monitor was green while a total waited

**Found by** a check of the pages in Chromium, which a model ran on 0.7.0.

**How it showed.** With a province dead and another question or an extension still open, or a town without its holders, there was no alarm, and it advised `declare-failed` over towns that were voting. A sealed turnout was 15.0% where the results said 14.4%. `results` called a town without relays open, and showed the old closing time after an extension of the whole federation.

**Cause.** The verdict chose between "open" and "closed" for a whole view, and looked at totals only in the second. Turnout counted tokens. One glance never believed "no relay", which a replica also says before it has tried. Only towns knew of an extension.

**Fix.** Each referendum is judged by itself for whether it is held up. Sealed offices count ballots, and failed ones nothing. A first glance that finds no relay looks again after a second, which is its cost. A parent's status has the closing time of an order for all beneath it.

**Test.** `monitor.TestATotalThatIsHeldUpRaisesTheAlarm`, `TestTheTurnoutOfSealedOfficesIsThatOfTheResults`, `TestOneGlanceShowsATownWithoutRelays`, `results.TestAnExtensionOfAWholeDistrictIsShownThere`.

A monitor that has seen every total stays green when the servers stop, and a fresh one raises the alarm. Both say what they know, so we left that.

A later check that followed the manual, which a model ran, stalled an office of five: only its leader said so, and three ready followers made a majority. A leader now counts only if it does not itself say that it cannot work (`monitor.TestAnOfficeWhoseLeaderIsStalledIsDown`).
