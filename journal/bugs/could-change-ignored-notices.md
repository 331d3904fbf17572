# A result denied that voters who were kept out could have changed it

**Found by** a model that had not written the code, on separate processes.

**How it showed.** Under a last call of 8 s, the voters' network failed from 12 s before the closing time until 3 s after it. 45 punctual voters were refused, and left notices. The total was 30 to 5, with `could_change` false.

**Cause.** That field went by the seal alone. The notices had a field of their own, which the CSV and the outcome of a group lack.

**Fix.** `Canvass.DecideWithNotices` adds the notices, and all non-voters of an office whose notices are not known. The results, the audit and the second verifier state that. Outcomes and certificates still rest on no notice.

**Cost.** An office that cannot be asked can put a narrow result in doubt.

**Tests.** `results.TestNoticesAreAddedUpBesideTheTotal`, which had demanded the false answer, and `verifier/test/notices.test.js`. The stand-in towns of three other tests now say that they have no notices.

**The lost votes are not mended.** Until its closing time the office gets the same bytes in two runs. In one, 45 voters wait behind a dead network on which nobody was connected. In the other, nobody else wants to vote. An office that closes on time with a clean seal in the second does so in the first. Waiting longer only makes a longer last call, which is [now the default](old-plans-get-a-last-call-of-8-s.md). `TestAQuietOfficeSeesItsVotersNetworkFail` stays marked.

Until such voters get through, `could_change` is still false. `kept_out.final` is false beside it, and the words say that notices may follow.
