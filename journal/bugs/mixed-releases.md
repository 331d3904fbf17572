# An office that was upgraded first called the others silent, and pointed to `vouch`

**Found by** a model that took one town from 0.7.0 to 0.8.0 before the others. Only the log named the version of their messages.

**Fix.** A replica remembers whose last message, as a peer or about witnesses, had another version. If it is held up, it names their offices. It does not mention `vouch` while one of them is a witness.

**What is left.** It hears only those who call it, and an earlier release says nothing of the kind. Messages to relays, holders and parents are not looked at.

**Test.** `replica.TestStatusNamesThoseWhoRunAnotherRelease`.
