# A relay and one voter could find out whose a token is

**Found** by a model that read the protocol for 0.7.0 ([protocol-review.md](../protocol-review.md)), and listed as a limit. A test played it. The second way below was found by a model while it mended the first.

**How it showed.** A relay knows whose envelope is whose. A ballot counts only if its token's tag is in the run's sum, so the relay needs that tag too.

1. It got the tags of a run that failed: by calling one deposit spoilt and subtracting the office's two sums, or from the public evidence of a jam. A colluder then cast a voter's envelope with its tag in a later run, and the relay knew whose that token was.
2. The transcript of a run that counted is public, and shows its tags. A colluder cast one of them with a voter's envelope. Its receipts named the earlier run only if the two matched, which confirmed a guess.

**Cause.** The relay and the public were shown tags that they do not need, and a bundle depended on a tag and an envelope together.

**Fix.** Nothing that a relay or a voter sees depends on whether an envelope fits a tag.

- The relay gets no sum. It returns the pads toward dropouts, the office checks the sum itself, and then asks for the envelopes or for the pad secrets. The relay still gives only one of the two.
- Evidence has only the cheats as members. A member's own pad secret gives all its pads, so the format and both verifiers are unchanged.
- A bundle covers each saved ballot whose tag is a root again, whatever envelope came with it. A common factor of two polynomials finds its batch.

| not taken | why |
| --- | --- |
| Each envelope's key signs the run | It is sound, but every voter's program must change at once: one that did not would stand out to its office. A vote frozen by 0.7.0 would keep the bug or lose its clients |
| Bar the tags of failed runs | A leader could drop ballots by it, and a relay that keeps silent leaves the office without the tags |
| Hold evidence back until the close | The audit of one question needs it while another of the run is open |
| Mask the sum, and keep one trip | Decoding is not linear, and the relay must not give envelopes for a run that will need blame |

An earlier argument said that keeping the tag from the relay must fail, since it could still guess among the batch's tags. That assumed that the relay has the sum.

**Cost.** One more round trip to the relay in each run. The relay no longer solves the sum, and the evidence of one cheat in 100 is about a thirtieth of its size.
A run with a false ballot makes each replica divide every earlier batch's polynomial, about 15 ms for a million ballots.

**What is left.** Evidence that 0.7.0 has published shows its tags, so a relay that kept those runs' envelopes can still do this in a vote that is upgraded while open.
A replica can still [copy a mixed ballot](../limits.md), without knowing whose it is.

**Tests.** `shuffle.TestARelayAndAVoterCannotCastAFailedRunsBallot`, `shuffle.TestARequestToMixHasNothingOfTheVectorsButTheirHashes`, `shuffle.TestEvidenceShowsNoHonestMembersTag`, `unlinkability.TestARelayNeverGetsAMembersVector`
and `ballotbox.TestReceiptsDoNotShowWhetherATagFitsAnEnvelope`.
