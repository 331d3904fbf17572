package largest

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/elgamal"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/node/holder"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/replica"
	"referendum/internal/transport"
	"referendum/lodging"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
	"referendum/sig"
)

const town, parent = 0, 3

func longID(letter string, number int) string {
	return fmt.Sprintf("%s%0*d", letter, federation.MaxIDBytes-1, number)
}

// busiest is a real federation with the most questions, options, replicas and officials.
func busiest() *federationtest.Federation {
	spec := federationtest.Spec{Replicas: federation.MaxReplicas, Mixing: federation.DefaultMixing()}
	spec.Mixing.Batch, spec.Mixing.Largest = federation.MaxBatch, federation.MaxBatch
	for i := range parent {
		spec.Offices = append(spec.Offices, federationtest.Office{ID: longID("M", i), Parent: longID("P", 0), Voters: 1, Officials: federation.MaxOfficials})
	}
	spec.Offices = append(spec.Offices, federationtest.Office{ID: longID("P", 0)})
	for i := range federation.MaxLanes {
		q := federation.DraftReferendum{ID: longID("q", i)}
		for option := range federation.MaxOptions {
			q.Options = append(q.Options, fmt.Sprint("option ", option))
		}
		spec.Referenda = append(spec.Referenda, q)
	}
	return federationtest.New(spec)
}

// widened returns a manifest whose parent has the most children. It is fit only for encoding.
func widened(m *federation.Manifest) *federation.Manifest {
	wide := *m
	wide.Offices = slices.Clone(m.Offices)
	children := slices.Clone(m.Offices[parent].Children)
	for i := len(m.Offices); i < federation.MaxOffices; i++ {
		wide.Offices, children = append(wide.Offices, m.Offices[town]), append(children, i)
	}
	wide.Offices[parent].Children = children
	return &wide
}

func signed(body []byte) federation.Statement {
	return federation.Statement{Body: body, Signatures: make([]federation.ReplicaSignature, federation.MaxReplicas)}
}

// fullSeal has the longest numbers, and a line for each of some children. An office beneath
// gives one line as a slot or an area, and one as a gap.
func fullSeal(m *federation.Manifest, office int, children []int) *record.SignedSeal {
	const n = federation.MaxRoll
	tally := record.Tally{Tokens: n, Counts: slices.Repeat([]uint64{n}, federation.MaxOptions), NoAnswer: n, NotServed: n, Paper: n, Uncounted: n}
	tally.Lodged, tally.Spoilt = n, n
	s := &record.Seal{Office: office, Size: n, Electorate: n, Tally: tally, Closed: time.Now(), Closing: [32]byte{1}}
	for _, child := range children {
		s.Areas, s.Gaps = append(s.Areas, record.Slot{Office: child, Tally: tally}), append(s.Gaps, record.Gap{Office: child, Electorate: n})
	}
	return &record.SignedSeal{Seal: s, Statement: signed(s.Text(m))}
}

func fullStatus(m *federation.Manifest) []byte {
	var children []string
	for _, child := range m.Offices[parent].Children {
		children = append(children, m.Offices[child].ID)
	}
	words := strings.Repeat("x", 10_000)
	s := api.Status{Waiting: words, Alarm: words}
	for _, q := range m.Referenda {
		s.Referenda = append(s.Referenda, api.ReferendumStatus{ID: q.ID, WaitsFor: children, Closes: q.Closes})
	}
	return must.Get(json.Marshal(s))
}

// limitOf returns the limit that a Reader of the parent sets for what read asks of it.
func limitOf(m *federation.Manifest, read func(api.Reader)) (limit int) {
	read(api.Reader{Manifest: m, Office: parent, Get: func(_ string, asked int) ([]byte, error) {
		limit = asked
		return nil, errors.ErrUnsupported
	}})
	return limit
}

func TestAllThatAManifestAllowsFitsItsLimit(t *testing.T) {
	f := busiest()
	m, wide, lanes := f.Manifest, widened(f.Manifest), f.Manifest.Offices[town].Lanes()
	children, reason := wide.Offices[parent].Children, strings.Repeat("x", record.MaxReasonBytes)

	keys := recordtest.KeySet(f, town)
	sum := elgamal.Ballot(recordtest.Ballot(f, town, shuffle.RunID{}, 0, 0, 0).Encrypted).Sum()
	opening := recordtest.Opening(f, record.Closing{Office: town, Keys: keys.Hash(), Size: 2, Saved: 1, Sum: sum})
	closing := signed(opening.Closing.Body()).Append(nil)
	briefing := protocol.Briefing{Keys: signed(keys.Body()).Append(nil), Closes: make([]time.Time, federation.MaxLanes)}
	order := must.Get(record.NewExtension(m, town, record.Extension{Closes: federationtest.Closes.Add(time.Hour), Reason: reason}))
	for _, official := range f.Officials[town] {
		_ = order.Sign(m, &official) // it may take no more than it needs
	}
	order.Dispatch = record.Dispatch{Sender: [32]byte{1}, Open: lanes}
	vector := shuffle.VectorSize(m, lanes) // a request has none, and a transcript their sum
	request := federation.MaxBatch*(shuffle.ExchangeSize(m, town, federation.MaxBatch, lanes)-vector+len(new(federation.Replacement).Append(nil))) + 2*vector

	seal := fullSeal(wide, parent, children)
	filling := record.Filling{Seal: seal}.Append([]byte{1})
	chain := api.Chain{Seals: slices.Repeat([]*record.SignedSeal{seal}, federation.MaxDepth)}
	slots := func(f record.Filling) []byte {
		return api.EncodeFillings(slices.Repeat([]record.Filling{f}, len(children)))
	}
	slotsLimit := limitOf(wide, func(r api.Reader) { _, _ = r.Fillings(0) })
	aRange := lodging.MaxBatch * (1024 + elgamal.BallotSize(elgamal.MaxChoices) + len(sig.Signature{}))

	lodgement := lodging.Lodgement{Deposit: make([]byte, lodging.DepositSize(elgamal.MaxChoices))}
	lodgements := protocol.Lodgements{Lanes: lanes, Each: slices.Repeat([]lodging.Lodgement{lodgement}, federation.MaxLanes)}
	lodged := ballotbox.LodgeEntry(slices.Repeat([]ballotbox.Lodgement{{Lodgement: lodgement}}, ballotbox.MaxLodgements))
	batch, deposits := lodging.NewBatch(0, slices.Repeat([]lodging.Lodgement{lodgement}, lodging.MaxBatch))
	question := holder.MixQuestion(keys, batch, slices.Repeat([]federation.Statement{signed(new(sig.Digest)[:])}, federation.MaxHolders), deposits)
	// For each parcel, a mix has a face and its part of the proof, or the parcel and its disclosure. Neither is as long as two deposits.
	aMix := 2 * len(lodging.AppendParcels(nil, deposits))

	for _, c := range []struct {
		what        string
		size, limit int
	}{
		{"a key set", len(briefing.Keys), record.MaxKeySetSize},
		{"a briefing", len(briefing.Frame()), protocol.MaxServerFrame},
		{"a closing", len(closing), record.MaxClosingSize},
		{"an opening", len(opening.Encode()), record.MaxOpeningSize},
		{"a warrant on a link", record.MaxOpeningSize, transport.MaxMessage},
		{"an order", len(order.Dispatched()), record.MaxDocumentSize},
		{"a request to mix", request, host.MaxMessage},
		{"a batch in the log", request, replica.MaxEntry},
		{"a voter's lodgements", len(lodgements.Frame()), protocol.MaxVoterFrame},
		{"lodgements in the log", len(lodged), replica.MaxEntry},
		{"a batch's parcels and their mix", len(question) + aMix, min(transport.MaxMessage, api.MaxPoolMessage)},
		{"both mixes in the log", len(batch.Append(nil)) + 2*aMix, replica.MaxEntry},
		{"a seal", len(seal.Statement.Body), record.MaxSealSize},
		{"a seal from the API", len(seal.Statement.Append(nil)), limitOf(wide, func(r api.Reader) { _, _ = r.Seal(0) })},
		{"a seal on a link", len(filling), transport.MaxMessage},
		{"a seal in the log", len(filling), replica.MaxEntry},
		{"a chain and a range", len(chain.Append(nil)) + aRange, api.MaxChainSize},
		{"slots with seals", len(slots(record.Filling{Seal: fullSeal(m, town, nil)})), slotsLimit},
		{"slots with declarations", len(slots(recordtest.Failed(f, 0, town, reason))), slotsLimit},
		{"a status", len(fullStatus(wide)), api.MaxStatusSize(&wide.Offices[parent])},
	} {
		if t.Logf("%s: %d of %d bytes", c.what, c.size, c.limit); c.size > c.limit {
			t.Errorf("%s is over its limit", c.what)
		}
	}
}
