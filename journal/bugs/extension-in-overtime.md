# An extension in overtime did not reach those in line

**Found by** a model's random closes on real processes, and made into a script by another that tested the officials' commands.

**How it showed.** 14 voters missed one question's last call and waited for a second. The first was extended just after its closing time. They stayed, got no ballot in it, and were in no count.

**Cause.** The closing time took the question from them, at the office and in the client, and the extension gave nothing back.

**Fix.** After such an extension the leader has everyone who lacks that question join again, and every new join asks again for what was refused as closed. That costs those voters a round trip.

**Test.** `TestAnExtensionInOvertimeGivesTheQuestionBackToThoseInLine`.
