package record

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

const (
	// NoticeTime is how long after closing a referendum an office takes the notices of those who were kept out.
	NoticeTime = 24 * time.Hour

	purposeKeptOut sig.Purpose = "kept out"
)

// A KeptOut is a voter's signed notice that it began to vote in some lanes by last call, and got
// through only after the close. It holds no ballot, and nobody can check that it is true.
type KeptOut struct {
	Credential sig.PublicKey
	Lanes      federation.Lanes
	Signature  sig.Signature
}

// SignKeptOut returns the notice of a credential at an office.
func SignKeptOut(m *federation.Manifest, office int, credential *sig.PrivateKey, lanes federation.Lanes) KeptOut {
	k := KeptOut{Credential: credential.Public(), Lanes: lanes}
	k.Signature = credential.Sign(k.digest(m, office))
	return k
}

func (k KeptOut) digest(m *federation.Manifest, office int) sig.Digest {
	return sig.Hash(m.Hash, purposeKeptOut, wire.AppendU32(wire.AppendU32(nil, office), int(k.Lanes)), k.Credential[:])
}

// AppendKeptOut appends a notice's encoding.
func AppendKeptOut(b []byte, k KeptOut) []byte {
	return append(wire.AppendU32(append(b, k.Credential[:]...), int(k.Lanes)), k.Signature[:]...)
}

// ReadKeptOut reads what AppendKeptOut wrote. It checks no signature.
func ReadKeptOut(r *wire.Reader) (k KeptOut) {
	r.Fill(k.Credential[:])
	k.Lanes = federation.Lanes(r.U32())
	r.Fill(k.Signature[:])
	return k
}

// SignedKeptOut returns those of some notices that their credentials have signed for an office.
func SignedKeptOut(m *federation.Manifest, office int, notices []KeptOut) []KeptOut {
	var batch sig.Batch
	for _, k := range notices {
		batch.Add(k.Credential, k.digest(m, office), k.Signature)
	}
	signed := slices.Clone(notices)
	for _, forged := range slices.Backward(batch.Verify()) {
		signed = slices.Delete(signed, forged, forged+1)
	}
	return signed
}

// ValidKeptOut returns those of a published list that count in a referendum: the first signed notice
// of each credential that could have been kept out of it.
func ValidKeptOut(m *federation.Manifest, office, referendum int, notices []KeptOut, eligible func(sig.PublicKey) bool) (valid []KeptOut) {
	seen, lane := map[sig.PublicKey]bool{}, m.Offices[office].LanesOf(referendum)
	for _, k := range SignedKeptOut(m, office, notices) {
		if k.Lanes&lane != 0 && !seen[k.Credential] && eligible(k.Credential) {
			valid, seen[k.Credential] = append(valid, k), true
		}
	}
	return valid
}

// A KeptOutSum adds up the notices at the municipal offices that a seal counts.
type KeptOutSum struct {
	Notices uint64 `json:"notices"`
	Unasked uint64 `json:"offices_not_asked"` // whose notices are not known
	// CouldChange says that there are notices, and that their voters could have turned the
	// decision around, together with all whom the seal leaves out.
	CouldChange bool `json:"could_change"`
}

// Towns returns the municipal offices whose ballots a seal counts.
func (s *Seal) Towns(m *federation.Manifest) (towns []int) {
	for next := []int{s.Office}; len(next) > 0; next = next[1:] {
		switch office := &m.Offices[next[0]]; {
		case s.hasGap(next[0]):
		case office.Municipal():
			towns = append(towns, next[0])
		default:
			next = append(next, office.Children...)
		}
	}
	return towns
}

// SumKeptOut takes the number of notices by municipal office, and the offices whose seals are marked. A mark covers all
// who can leave a notice. The other offices take none from a voter whom the seal counts in any way.
func (c Canvass) SumKeptOut(m *federation.Manifest, s *Seal, notices map[int]uint64, marked ...int) (sum KeptOutSum) {
	known := map[int]uint64{}
	for _, town := range s.Towns(m) {
		n, asked := notices[town]
		if !asked {
			sum.Unasked++
		}
		known[town], sum.Notices = n, sum.Notices+n
	}
	sum.CouldChange = sum.Notices > 0 && c.DecideWithNotices(m, s, known, marked...).CouldChange
	return sum
}

// DecideWithNotices is [Canvass.Decide] as a reader states it. CouldChange also counts those who have left a notice, and
// all voters of an office whose notices are not known. Nothing else rests on notices, since nobody can check them.
func (c Canvass) DecideWithNotices(m *federation.Manifest, s *Seal, notices map[int]uint64, marked ...int) Decision {
	d := c.Decide(m, s)
	if !m.TakesVoters() {
		return d
	}
	beneath := map[int]uint64{}
	for _, town := range s.Towns(m) {
		if slices.Contains(marked, town) {
			continue
		}
		n, known := notices[town]
		if !known {
			n = m.Electorate(town, s.Referendum) + s.Roll.Added()
		}
		for office := town; n > 0 && office >= 0; office = m.Offices[office].Parent {
			beneath[office] += n
		}
	}
	supposed := *s
	supposed.Uncounted += beneath[s.Office]
	supposed.Slots, supposed.Areas = slices.Clone(s.Slots), slices.Clone(s.Areas)
	for _, slots := range [][]Slot{supposed.Slots, supposed.Areas} {
		for i := range slots {
			slots[i].Uncounted += beneath[slots[i].Office]
		}
	}
	d.CouldChange = c.Decide(m, &supposed).CouldChange
	return d
}
