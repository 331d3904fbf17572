# A question's own electorate

## The problem

An office had one roll for all its questions. In a trial, a town's 2,000 foreign residents were enrolled for its local question. They were offered every cantonal one, and the quorum rose from 12,211 to 13,211.
That is the usual case: on 9 February 2025 all six municipalities of Graubünden with local questions had two electorates. For the same reason a village lost its local questions by sharing a box.

## Where a key's rights stand

Replicas and auditors have the roll. Relays and holders have only the manifest, and a proof of each member's index. They must know the rights too, or an office could hide one citizen's federal ballot among 29 foreign residents who help it.
These were compared on paper, and only the last was built.

| Option | Verdict |
| --- | --- |
| A roll for each question | A citizen needs a proof in each, and a replica a tree for each |
| The class in each leaf of the roll | Every proof and both requests to mix change their format, and the roll shows each key's class |
| Keys drawn until their first bits give the class | No format changes, but a place's number in a shared box is known only at the freeze |
| A sorted stretch of the roll for each class and place | The index gives the rights. But the public would see whether a hamlet's three voters, or its one citizen abroad, have voted, even where that changes no right |
| A stretch for each set of questions | Chosen. It shows only what the lanes of a request show anyway |

The price is that the published roll depends on the plan. So the organiser reads each roll with classes twice, one box at a time, and every office sorts its own again at `init`. That second sorting also checks the organiser.
An office cannot count its paper voters by place either, so each town of a shared box states its own number.

A relay does not know the index of a lost letter. So a spare letter has its class from the start, and replaces only a letter with the same questions. It is printed ahead with its questions in any case.

## How a device knows its questions

A door could say so, but could then hide a question, and a proof would cost up to 800 bytes and a new frame. So the code has the class.

We first put it in the checksum alone, to keep the code's length, and had the reader try all 16 classes. We had reckoned on 16 slips in a million passing. But the reader already tries 24 readings of an id such as `M0001`, and `TestTypingErrorsAreCaught` failed at its first run.
The class is now two characters after the id, and a roll's first class has none. A code without them is read as before.

## What a class could give away

| Way | Why it fails, or what is left | Test |
| --- | --- | --- |
| A run has few voters of one class | Each lane is sorted by itself, and only with a floor of members. Guessing a ballot's class from its place scored z = −0.1, and 13 in the control | `TestARunOfSeveralClassesHidesEachAmongAll` |
| A citizen's two ballots are paired, which leaves the foreign residents' | They share no token or order: z = −0.3, and 22 in the control | The same |
| A lane falls below the floor within a run, and the office adds up its vectors | The relay keeps those envelopes, and the voters lodge with new tokens | `TestAQuestionThatARunLeavesOutIsAnsweredWithNewTokens` |
| The floor is filled with another class | Relays and holders refuse it | `TestARelayCountsNobodyTowardALaneInWhichTheyHaveNoVote`, `TestAHolderCountsNobodyTowardAPoolInWhichTheyHaveNoVote` |
| Two totals differ by one voter | They are of different questions. Two villages in which that voter chose differently look alike to every machine | `TestTheOnlyVoterOfAClassIsHiddenAmongTheOthers` |
| One matter is asked twice, of overlapping classes | `freeze` refuses the same words. Other words for it cannot be judged, and the manual says so | `TestAFreezeGuessesNobodysClass` |
| A small section shows who took part | This is left. An auditor who checks rights must see them, so `freeze` only warns | `TestAPlanGivesEachQuestionItsOwnElectorate` |

The line needed no change. It already ran each lane by its own floor, since a voter could always leave a question out.

## What it costs

Five alternating runs of `go test ./federation -bench 'ParseManifest|ParsePart|Million'`, on a busy machine:

| Without classes | Before | After |
| --- | --- | --- |
| The manifest of 1,953 offices | 817,082 bytes, 8.9 to 10.5 ms | 824,916 bytes, 8.1 to 12.7 ms |
| What a replica keeps of it | 1.88 MB | 2.05 MB |
| An office's part | 6,564 bytes | 6,626 bytes |
| Reading a roll of a million | 92 to 130 ms | 92 to 117 ms |

Nearly all the new bytes are the offices' empty official numbers. No entry, frame or signature is added, and a roll with one section has the bytes that it had.
With three sections, reading that roll took 150 to 173 ms against 128 to 149 ms with one, in three runs. It keeps four more bytes for each key, and finding a key took 0.45 to 0.95 µs against 0.40 to 0.56.

## On real processes

`go test ./cmd/referendum -run TestTheGuideToClasses -arosa` holds the manual's example on nine replicas, with Arosa's 2,121 federal and 2,182 local voters, and kills a replica of Arosa on the way.
Its first run found that the second verifier refused the manifest: it expected joined roots only of a shared box.
