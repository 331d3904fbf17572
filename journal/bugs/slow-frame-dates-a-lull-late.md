# A slow voter's last frame put a lull after last call

**Found by** the close's oracle, in village seed 3000084, run by a model that had not written the code.

**How it showed.** Packets stopped for 3 s from just before last call. Two voters told of that, yet the office closed on six others.

**Cause.** A frame was still on a slow line, and arrived after last call. The lull was dated from then, and so could not have kept a punctual voter out.

**Fix.** A lull begins when the last frame was sent, half a round trip before it came.

**Test.** That seed, in `TestVillagesThatMisreadASign`, failed before.

**Cost.** A liar can feign an outage at an idle office whose last voter was heard up to half a round trip after last call.

**A regression.** Another model then lost up to four of 16 punctual voters on real processes. A slow voter's own gap, just after last call, was now dated before it, and replaced the outage's lull. Which lull is kept now goes by when the frame came. `TestASlowVotersOwnGapReplacesNoLull` failed before that.
