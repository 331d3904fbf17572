# A voter who stayed for a held ballot left her notice too late

**Found by** models that had not written the code, by reading. It was then shown on real processes, where the fix ends it.

**How it showed.** With `vote --stay`, she was refused in one question and held in another. No notice went until that one had its answer too, which can be days after the first has stopped taking notices.

**Cause.** A visit began its notices only once every ballot had a final answer.

**Fix.** A voter who stays begins them at each such refusal, and keeps trying for as long as she stays.

**Cost.** She may call the replicas on one replica's refusal. They still record a notice only by majority, and only for a closed question.

**Test.** `voter.TestAVoterWhoStaysLeavesHerNoticesMeanwhile` failed before.
