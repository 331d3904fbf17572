# One booth for a browser

## The problem

0.8.0 had made the stored vote the one truth for all tabs, but each tab still had a screen of its own. Models that used the page as a household does found two faults:

- Ann casts, and hands the phone on while her vote waits. Bob votes in a new tab and closes it. Ann's tab has meanwhile drawn her choices. It did so even if she had pressed **Finish and hide** in a third tab.
- A tab went on saying "You have not voted" or "Nothing was cast" after that code had cast in another.

## The options

They were weighed, and not measured.

| Option | Why or why not |
| --- | --- |
| Redraw every tab of a code when its stored vote changes | It ends the second fault and widens the first, since each forgotten tab would draw the choices |
| Draw no choice in a hidden tab, and send Finish to all tabs | That is two rules. A tab that had drawn the choices before it was hidden keeps them, and stale words stay |
| Empty a tab whenever it is hidden | A voter who looks something up loses her ticks, and two windows side by side are never hidden |
| **Whatever is entered in one tab empties all the others** | Nobody can cast, stop or see a vote without entering its code, so this covers every screen and every later text |

The message goes by a `BroadcastChannel`. A note in `localStorage` fails on a full disk, and a held Web Lock keeps a page out of the back/forward cache. A frozen tab gets the message as it wakes, which a test shows in Chromium.
Opening the page empties nothing, or a tab that the browser restores would take a voter's ticks.

The price is that two people cannot choose at once in two tabs. They can still wait at once, since a casting belongs to no screen.
The stored vote does not rest on the message. The tests that race two tabs hold it back, and still pass.

## Three smaller faults

- Forward led to the review without passing the check that some question is answered. The check now belongs to that screen, and not to the button before it.
- Cast was offered after the close. The page now asks the office again at the closing time, since only the office knows of an extension. It does not at last call, so that a voter who has begun may finish.
- A skipped question was called "Counted in the total". The first fix changed nothing: a receipt gives "no answer" as one past the last option, where the page has −1. The test caught that.
  A plain file's choice is never shown, and different words would show a skip. So such a file gets words that fit both.

Each of these tests was seen to fail with the scripts of 0.8.0.
