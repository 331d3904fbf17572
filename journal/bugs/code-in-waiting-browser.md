# A waiting vote's code could be read by the next user

**Found by** models that used the page as a household does (`code-in-waiting-browser`). It has two halves, of which one is fixed.

## A closed tab kept its code for an hour

**Cause.** A tab's note of the code survives its closing, so Back or "reopen closed tab" brought it back, and its pad was kept for an hour. The page could not tell such a tab from one that the browser had discarded to save memory, whose vote must go on.

**Earlier attempts.** Erasing the pad of every vanished tab [stopped the vote of a discarded one](leads-of-liars.md). Going by the event `pagehide` [failed too](browser-lost-waiting-vote.md), since Firefox sends that when it discards a tab.

**Fix.** No browser discards a tab that is in view. So a page that ends within a second of being in view was closed or left by its user, and it notes the time. If it is not back within 45 s, which allows for a reload, the next page that runs erases the pad. The tab itself does so if it is brought back later. A first version took its own note back at once, because Chromium still sends the page one event after `pagehide`.

**Cost.** A voter who goes to another site for over 45 s must type her code again, as she always had to after closing the tab. A tab that is closed while it is out of view still leaves its pad for the hour. Firefox was not tried.

**Tests.** `TestAClosedTabsPadIsErasedWithinAMinute`, `TestBackGivesTheNextUserNoCode`, and "a discarded tab's code is not" in `page.TestBrowser`.

## An open tab has the code until the office answers

**The attempt.** [This patch](code-in-waiting-browser.patch) never stores the code. In Chromium the marked test then passed, but that gained nothing: one line in the developer tools read the code from the tab's memory. And a reload stopped the vote until its voter typed the code again, which at last call can cost it.

**Why no fix exists while a vote goes on unattended.** Suppose that the office is out of reach when Ann casts and hands the phone on. The tab must later fetch the office's keys, encrypt her choice under them, and sign with her credential, all without her. So it holds her choice and her key in a form that it can use, and developer tools can do whatever the tab can. Each way of hiding them fails on that:

| Way | Why it does not help |
| --- | --- |
| Keep the key that follows from the code, and not the code | That key votes, and opens the wallet and the receipts. It is the code in all but spelling |
| Keep a key that scripts cannot export | The next user can still sign and decrypt with it, and the browser writes it where the page cannot erase it |
| Make signed lodgements at Cast, and forget the rest | That needs the office's keys, which a silent office has not sent. Where it has answered, the wait is a few seconds, and a household would lose its joint shuffle |
| Stop the vote when its voter leaves the screen | That is sound, but a vote that is cast in an outage is then lost unless she comes back. That is the worse fault |

## The check

A model that had not written the argument has checked it, and what remains is now listed as a limit. For a tab that ends out of view it also considered `document.wasDiscarded`. Only Chromium has that, and only the tab that comes back can read it. The page that must decide whether to erase the pad is another one, which runs while the tab is gone. `TestOnlyItsOwnTabCanReadAWaitingCode` tests what holds.
