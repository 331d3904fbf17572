# After the close, `vote` tells a second device that a dropped ballot may still count (rank 3)

**Promise.** H8, H25, and the newest commit's words in reference/voting.md: "While the paper polls are open you can still vote on paper, and that visit says so".

**Steps.** A ballot is held. The town closes online below its floor, and its paper polls stay open. The voter runs `vote` without choices on another device, to see how her code stands.

**Got.** "This code has cast a ballot that is held, and counts only if enough others vote by the close." The ballot is dropped for good, and there is no word of paper. Seen in two votes, in one of them also after the seal. `check-choice` says rightly that it is not counted, but also has no word of paper. `CONTROL=1` (the floor is reached) passes.

**Cause.** `printQuestions` in cmd/referendum/vote_words.go tests `enquiry.Held` before `AfterClose`. The newest commit mended only `printResult` and the page's outcome.

**Fix to try.** Use `Enquiry.fate` there, and give the advice on paper there and in `printChecked`.
