package keeping

import (
	"slices"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/node/chain"
	"referendum/sig"
	"referendum/wire"
)

var (
	fourKeepers = federationtest.New(federationtest.Flat(40, 40, 40, 40, 40))
	judge       = Judge{Checker: Checker{Manifest: fourKeepers.Manifest}, Panel: Panel{0o7, 0o70, 0o700, 0o7000}}

	// nineEntries is a log of term 2, which replica 0 has led.
	nineEntries = Log{
		End: at(2, 9), Lists: settled, Leaders: Leaders{{at(2, 1), 0, false}},
		Head: func(index uint64) chain.Head {
			if index == 0 || index > 9 {
				return chain.Head{}
			}
			return headAt(2, index)
		},
	}
)

// strayAt returns a head of term 2 that is on another chain.
func strayAt(index uint64) chain.Head {
	return chain.Head{Position: at(2, index), Hash: sig.Digest{0xff}}
}

func reportsBy(keepers string, term uint64, head chain.Head) (reports []KeeperReport) {
	for place, id := range fourKeepers.Manifest.KeeperReplicas(0) {
		if marked(keepers).Has(place) {
			reports = append(reports, KeeperReport{place, SignReport(fourKeepers.Signer(id.Office, id.Replica), 0, Report{Term: term, Head: head})})
		}
	}
	return reports
}

const deepOnly = "xxx ... ... xxx"

func TestWhichMandatesSuffice(t *testing.T) {
	votes := map[rune]Vote{
		'c': {End: headAt(2, 7)},                     // covered
		'e': {End: chain.Head{Position: at(1, 30)}},  // of an earlier term
		'l': {End: headAt(3, 10)},                    // of a later term
		'f': {End: strayAt(12)},                      // forked
		's': {End: strayAt(5)},                       // forked, and shorter than what keepers have
		'r': {End: strayAt(12), Rival: headAt(2, 8)}, // forked, and knows that a majority has signed this chain
		'o': {End: strayAt(12), Rival: strayAt(8)},   // forked, and knows that of a third chain
	}
	for _, c := range []struct {
		votes, keepers string
		want           bool
	}{
		{"cce", noOffice, false},
		{"cce", twoOffices, false},
		{"cce", deepOnly, true},
		{"cc.", deepOnly, true},
		{"cc.", twoOffices, false},
		{"ccf", noOffice, false},
		{"ccr", noOffice, false},
		{"c..", aReading, false},
		{".cl", aReading, false},
		{"cs.", deepOnly, true},
		{"cr.", deepOnly, true},
		{"co.", deepOnly, false},
		{".cf", deepOnly, false},
		{".cf", aReading, true},
		{"cf.", aReading, false},
	} {
		m := Mandate{Reports: reportsBy(c.keepers, 4, headAt(2, 6))}
		for replica, mark := range c.votes {
			if v, votes := votes[mark]; votes {
				v.Replica = replica
				m.Votes = append(m.Votes, v)
			}
		}
		if judge.Suffices(m, nineEntries, 4) != c.want {
			t.Errorf("%+v: it suffices is %v", c, !c.want)
		}
		if c.keepers != noOffice && judge.Suffices(m, nineEntries, 5) {
			t.Errorf("%+v: the reports serve for a later term too", c)
		}
	}
}

func TestWhichReportsCertifyAnEntry(t *testing.T) {
	for name, c := range map[string]struct {
		reports []KeeperReport
		want    bool
	}{
		"of the entry":         {reportsBy(deepOnly, 2, headAt(2, 7)), true},
		"of a later one":       {reportsBy(deepOnly, 2, headAt(2, 9)), true},
		"of an earlier one":    {reportsBy(deepOnly, 2, headAt(2, 6)), false},
		"of another chain":     {reportsBy(deepOnly, 2, strayAt(7)), false},
		"after a later claim":  {reportsBy(deepOnly, 3, headAt(2, 7)), false},
		"from the lesser half": {reportsBy(twoOffices, 2, headAt(2, 7)), false},
	} {
		if err := judge.CheckCertificate(nineEntries, Certificate{Head: headAt(2, 7), Reports: c.reports}, 0); (err == nil) != c.want {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestOnlyTheLeaderSaysThatKeepersHoldAnEntry(t *testing.T) {
	c := Certificate{Head: headAt(2, 7), Reports: reportsBy(deepOnly, 2, headAt(2, 7))}
	for replica := range 3 {
		c.Acks = append(c.Acks, SignAck(fourKeepers.Signer(0, replica), c.Head, 0))
	}
	for replica, want := range []bool{true, false} {
		c.Word = SignCounted(fourKeepers.Signer(0, replica), c.Head)
		if err := judge.CheckCertificate(nineEntries, c, 0); (err == nil) != want {
			t.Errorf("on the word of replica %d: %v", replica, err)
		}
	}
}

// Reports that are weighty and no more leave an entry to the replicas' logs, should one keeper's disk be old.
func TestLightCertificateNeedsTheTrueAcknowledgementOfEveryReplica(t *testing.T) {
	head := headAt(2, 7)
	ackBy := func(signer, replica int) SignedAck {
		ack := SignAck(fourKeepers.Signer(0, signer), head, 0)
		ack.Replica = replica
		return ack
	}
	for name, acks := range map[string][]SignedAck{"all": {ackBy(1, 1), ackBy(2, 2)}, "one": {ackBy(1, 1)}, "forged": {ackBy(1, 1), ackBy(0, 2)}} {
		c := Certificate{Head: head, Word: SignCounted(fourKeepers.Signer(0, 0), head), Acks: acks, Reports: reportsBy("xx. ... ... xx.", 2, head)}
		if err := judge.CheckCertificate(nineEntries, c, 0); (err == nil) != (name == "all") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestLeftOutOfficeAddsNothingToACertificate(t *testing.T) {
	c := Certificate{Head: headAt(2, 7), Reports: reportsBy("xxx xxx xx. ...", 2, headAt(2, 7))}
	shorter := nineEntries
	shorter.Lists = listsOf(firstOffice, firstOffice)
	if judge.CheckCertificate(nineEntries, c, 0) != nil || judge.CheckCertificate(shorter, c, 0) == nil {
		t.Error("the first office must count just while it is listed")
	}
}

// A liar has kept the true votes of term 1. A log with that mandate behind term 2 could not be loaded again.
func TestTermsOfALogNeverGoBack(t *testing.T) {
	for term, want := range map[uint64]bool{1: false, 3: true} {
		m := Mandate{Reports: reportsBy(deepOnly, term, chain.Head{})}
		for replica := range 3 {
			m.Votes = append(m.Votes, SignVote(fourKeepers.Signer(0, replica), term, 0, chain.Head{}, chain.Head{}))
		}
		if err := judge.CheckEntry(nineEntries, term, m.Entry()); (err == nil) != want {
			t.Errorf("a mandate of term %d: %v", term, err)
		}
	}
}

// Each case is a unanimous mandate and a list's light certificate that have no reports, as some earlier release stored them.
// Neither is believed in a term for which one replica of a later release has voted.
func TestProofWithoutReportsIsBelievedOnlyWhereAnEarlierReleaseStoredIt(t *testing.T) {
	const nobodySigns, leader, follower = -1, 0, 1
	for _, c := range []struct {
		version, keepers, waivedBy int
		want                       bool
	}{
		{5, 3, nobodySigns, true},
		{6, 3, nobodySigns, false},
		{6, 3, leader, false},
		{6, 3, follower, true},
		{6, 6, follower, true},
		{6, 2, nobodySigns, true},
		{6, 4, nobodySigns, true},
		{7, 2, nobodySigns, false},
		{7, 4, nobodySigns, false},
		{7, 3, follower, false},
	} {
		spec := federationtest.Flat(slices.Repeat([]int{40}, c.keepers)...)
		spec.Version = c.version
		f := federationtest.New(spec)
		j := Judge{Checker: Checker{Manifest: f.Manifest}, Panel: Panel{0o7, 0o70, 0o700, 0o7000, 0o70000, 0o700000}[:c.keepers]}
		for _, laterVoter := range []int{nobodySigns, leader, follower} {
			log, want := nineEntries, c.want && laterVoter == nobodySigns
			log.Leaders = Leaders{{at(2, 1), leader, laterVoter == nobodySigns}}
			var m Mandate
			light := Certificate{Head: headAt(2, 9), Word: SignCounted(f.Signer(0, leader), headAt(2, 9))}
			for replica := range 3 {
				vote := Vote{Replica: replica, IsEarly: replica != laterVoter}
				vote.Signature = f.Signer(0, replica).Sign(purposeVote, vote.body(3, leader))
				m.Votes = append(m.Votes, vote)
				light.Acks = append(light.Acks, SignAck(f.Signer(0, replica), light.Head, 0))
			}
			mandate := m.Entry()
			if c.waivedBy != nobodySigns {
				blanket := func(term uint64) SignedAck {
					return SignedAck{Replica: c.waivedBy, Signature: f.Signer(0, c.waivedBy).Sign(purposeWaiver, wire.AppendU64(nil, term))}
				}
				mandate, light.Acks = appendAck(mandate, blanket(3)), append(light.Acks, blanket(2))
			}
			if err := j.CheckEntry(log, 3, mandate); (err == nil) != want {
				t.Errorf("%+v with the later voter %d, a mandate: %v", c, laterVoter, err)
			}
			if err := j.CheckEntry(log, 2, nobody.Entry(light)); (err == nil) != want {
				t.Errorf("%+v with the later voter %d, a list: %v", c, laterVoter, err)
			}
			if j.CheckCertificate(log, ReadCertificate(wire.NewReader(light.Append(nil))), 0) == nil {
				t.Errorf("%+v: a follower would apply an entry that no keeper has", c)
			}
		}
	}
}

func TestNoVotePassesForOneOfAnEarlierRelease(t *testing.T) {
	vote := ReadVote(wire.NewReader(AppendVote(nil, SignVote(fourKeepers.Signer(0, 1), 4, 0, headAt(2, 9), chain.Head{}))))
	if err := judge.CheckVote(vote, 4, 0); err != nil || vote.IsEarly {
		t.Fatalf("%+v: %v", vote, err)
	}
	if vote.IsEarly = true; judge.CheckVote(vote, 4, 0) == nil {
		t.Error("the vote is taken for an early one")
	}
}

// Nobody has signed anything for term 5, or for a list, so no bytes may pass for either.
func FuzzEntry(f *testing.F) {
	vote := SignVote(fourKeepers.Signer(0, 1), 4, 0, headAt(2, 9), chain.Head{})
	f.Add(Mandate{Votes: []Vote{vote}, Reports: reportsBy(deepOnly, 4, headAt(2, 9))}.Entry())
	f.Add(nobody.Entry(Certificate{Head: headAt(2, 9), Acks: []SignedAck{{Replica: 200}}, Reports: []KeeperReport{{Keeper: 200}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if judge.CheckEntry(nineEntries, 5, data) == nil || IsOwnEntry(data) && judge.CheckEntry(nineEntries, 2, data) == nil {
			t.Errorf("%x passes", data)
		}
	})
}
