# A declaration that recorded no failure barred an extension

**Found by** a model, in the simulation.

**How it showed.** A town's holders logged its end, and their answers to the parent were lost. The town was not recorded as failed, and could never be extended.

**Cause.** An end was final at the holders, who cannot know what the office above did with their signatures.

**Fix.** The town then [appeals](../../docs/keys.md#extensions) to every office above it, whose logs put the appeal and a failure in order. A parent that is a holder too no longer ignores a notice that follows its own end. That had hidden an extension which the other two holders allowed.

**What failed.** At first the town appealed to all at once. A model that had not written that showed that a failed town's appeal then kept its dead province from being recorded. So it now appeals from the bottom up (`TestTheAppealOfAFailedTownHoldsUpNoDeclaration`).

**Tests.** `TestADeclarationThatRecordsNoFailureBarsNoExtension` was marked, and now also offers the old signatures again. `TestANoticeThatCrossesADeclarationOrAClosingHasOneWinner` tries leads up to 20 ms, not 4, since the parent's race is now with the failure and not with its end.

**Cost.** One more kind of entry. Such an extension needs all offices above the town. A follower cannot check that its leader has respected an appeal, so a lying leader with the officials' declaration can still record that failure.
