# A test of the real vote

## The problem

To try a vote, officials needed another manifest, other rolls and other directories. That proved nothing about the real ones. And when five voters were played in one, the floor refused them all.

## Where the test lives

These were compared on paper, and only the last was built.

| Option | Verdict |
| --- | --- |
| A second manifest, derived from the first, which each replica runs until the opening | Nothing could leak between the two. But the real log, roll and key set would stay untried, and no order or `check` of the real vote could come before the test's end |
| Test ballots in the real lanes, taken out at the opening | One slip would change a real total, and the real key would decrypt two sums |
| A class of voters on the roll | Every roll would need classes, and each sum of an electorate would have to leave one out |
| One more lane, whose keys stand after the reserve | Chosen. No electorate has them to begin with, and the index of a key already gives its lanes to relays, holders and auditors |

A roll is drawn before its office knows the plan. So every roll offers test codes in its label, outside its root, and only a vote with a test joins them on. A manifest and a published roll without a test have the bytes that they had.

## No small floor

The first design gave the test a floor of three. That would have touched the line, the pool, holders, receipts and both auditors, and each would have needed proof that it cannot apply to a real lane. Three voters would also never have reached a relay.

So each place has 100 codes, and the floor stays. Five are letters for people. `test cast` has a floor of the others lodge, and sends the rest at once: on real processes, 30 lodged and 65 shuffled through a relay. The price is one more command, without which the letters are only held.

## Comparing the count with what was cast

Officials could note what they chose, but 1,953 such notes cannot be read by one command. So a code's answer follows from its key, and the sealed log shows which keys voted. Two in three choose `A`, so that swapped options show.
A tester who picks the other answer fails the office's test. The audit only notes that, since it proves nothing against the office.

## The test's key

With parts of its own in the key set, the test would have cost every later voter 448 bytes and two proofs. Its ballots hide nothing, so both parts now come from the manifest's hash, and are worked out only when somebody asks for the lane.
That also settles whether its decryption could help to open a real ballot: the opening is the same without any secret. Holders still record the closing and give the share. Their real seed, and the office's real secret, are tried by the two mixes.
What stays untried is the share of each real part, which the holders' confirmation of the deal covers.

## What a later rush pays

We had expected nothing. In the simulator, 400 residents came at 20 a second, five minutes after a test of 100 codes. These are the means of 20 seeds, from the sixth second of the crowd to the total.

| | Messages and frames | Entries | Lodged, of all 400 |
| --- | --- | --- | --- |
| No test | 7,370 | 27.1 | 40 |
| A test | 7,641 | 28.3 | 64 |
| A test, whose arrivals the forecast forgets | 7,429 | 27.1 | 40 |

The forecast still had the test's arrivals, and took the first crowd for one after a lull. An idle minute was the same with and without a test (2,974 and 2,986 events, ten seeds).
What remains is 8 bytes in each briefing, 259 in the part of a manifest of three offices, and a roll of 100 more keys. A whole audit reads each roll a second time, since the test has a walk of its own.

## A test that stopped the vote

An office stops taking votes once its holders have recorded a batch that its log lacks. A second model saw that this rule looked at the test's lane too. In the simulator the real total then had none of its 30 ballots. The rule now passes over the test.

## No test by default

A default would have to guess a day on which all replicas run, and a wrong guess would report every office as untested. So the plan must give the times. `freeze` says when it has none, and rolls always have the codes, so the organiser can decide alone.
