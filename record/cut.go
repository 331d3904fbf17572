package record

import (
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/lodging"
	"referendum/merkle"
	"referendum/sig"
	"referendum/wire"
)

const (
	// PurposeCut labels an office's word that its log has cut a batch from a pool. The body is [CutBody].
	PurposeCut sig.Purpose = "cut"
	// PurposeCutRecord labels a holder's word that a batch is in its log, and overlaps no
	// other there. The body is the batch's id.
	PurposeCutRecord sig.Purpose = "recorded cut"
)

// CutBody returns what an office's replicas sign for a batch.
func CutBody(lane *lodging.Lane, batch lodging.Batch) []byte {
	id := lane.BatchID(batch)
	return append(wire.AppendU32(wire.AppendU32([]byte{version}, lane.Referendum()), batch.First), id[:]...)
}

// A Cut is a batch as an office shows it to its holders, which have no roll. It holds no deposit.
type Cut struct {
	Office, Referendum int
	Batch              lodging.Batch
	Signatures         []federation.ReplicaSignature // of [CutBody]

	places       []int                    // of the members, on the roll
	replacements []federation.Replacement // of those members that are of the reserve, in their order
	rollProof    []byte                   // the multiproof of the places
}

// NewCut returns the cut of a batch whose members are on the roll. The replacements
// are those of the orders that issued any of them.
func NewCut(
	lane *lodging.Lane, batch lodging.Batch, roll *federation.Roll,
	replacements map[sig.PublicKey]federation.Replacement, signatures []federation.ReplicaSignature,
) *Cut {
	c := &Cut{Office: lane.Office(), Referendum: lane.Referendum(), Batch: batch, Signatures: signatures}
	for _, member := range batch.Members {
		place, _ := roll.Index(member.Credential)
		c.places = append(c.places, place)
		if lane.Manifest().Offices[c.Office].IsSpare(place) {
			c.replacements = append(c.replacements, replacements[member.Credential])
		}
	}
	c.rollProof = roll.Tree().AppendMultiproof(nil, slices.Clone(c.places))
	return c
}

// Check verifies all that a holder can know of a batch by itself: a majority of the lane's office has
// cut it, and its members are a crowd of distinct residents who signed. The memo may be nil.
func (c *Cut) Check(lane *lodging.Lane, memo *sig.Memo) error {
	m := lane.Manifest()
	if c.Office != lane.Office() || c.Referendum != lane.Referendum() {
		return inconsistent("the batch is of another office or referendum")
	}
	signed := federation.Statement{Office: c.Office, Body: CutBody(lane, c.Batch), Signatures: c.Signatures}
	if err := m.CheckMajority(PurposeCut, signed, memo); err != nil {
		return fmt.Errorf("the batch: %w", err)
	}
	if err := lane.CheckBatch(c.Batch); err != nil {
		return err
	}
	return c.checkRoll(m)
}

func (c *Cut) checkRoll(m *federation.Manifest) error {
	office := &m.Offices[c.Office]
	if len(c.places) != len(c.Batch.Members) {
		return malformed("the batch has %d members, and %d places on the roll", len(c.Batch.Members), len(c.places))
	}
	var leaves []merkle.Leaf
	replacements := c.replacements
	for i, credential := range c.Batch.Credentials() {
		leaves = append(leaves, merkle.Leaf{Index: c.places[i], Hash: merkle.LeafHash(credential[:])})
		if office.LanesAt(c.places[i])&office.LanesOf(c.Referendum) == 0 {
			return inconsistent("member %d has no vote in this referendum", i)
		}
		if !office.IsSpare(c.places[i]) {
			continue
		}
		if len(replacements) == 0 || !replacements[0].Issues(m, c.Office, credential) {
			return inconsistent("member %d is of the reserve, and no order has put it in another's place", i)
		}
		replacements = replacements[1:]
	}
	if len(replacements) > 0 {
		return malformed("the batch has a replacement for no member")
	}
	r := wire.NewReader(c.rollProof)
	if root := merkle.ReadMultiproof(r, int(office.RollSize()), leaves); r.Done() != nil || root != office.RollRoot {
		return fmt.Errorf("a member is %w in the roll", ErrNotIncluded)
	}
	seen := map[sig.PublicKey]bool{}
	for _, credential := range c.Spends() {
		if seen[credential] {
			return inconsistent("a resident is in the batch twice")
		}
		seen[credential] = true
	}
	return nil
}

// Spends returns the credentials that no other batch of the lane may spend: the
// members', and the lost ones that they replace.
func (c *Cut) Spends() []sig.PublicKey {
	credentials := c.Batch.Credentials()
	for _, r := range c.replacements {
		credentials = append(credentials, r.Lost)
	}
	return credentials
}

// Append appends the cut.
func (c *Cut) Append(b []byte) []byte {
	b = c.Batch.Append(wire.AppendU32(wire.AppendU32(append(b, version), c.Office), c.Referendum))
	b = wire.AppendList(federation.AppendSignatures(b, c.Signatures), c.places, wire.AppendU32)
	b = wire.AppendList(b, c.replacements, func(b []byte, r federation.Replacement) []byte { return r.Append(b) })
	return wire.AppendBytes(b, c.rollProof)
}

// ReadCut reads what Append wrote, and goes on using those bytes. It checks nothing but the form.
func ReadCut(r *wire.Reader) *Cut {
	r.Version(version)
	c := &Cut{Office: r.U32(), Referendum: r.U32(), Batch: lodging.ReadBatch(r), Signatures: federation.ReadSignatures(r)}
	c.places = wire.ReadList(r, lodging.MaxBatch, (*wire.Reader).U32)
	c.replacements = wire.ReadList(r, lodging.MaxBatch, federation.ReadReplacement)
	c.rollProof = r.Bytes(r.Len())
	return c
}

// CheckCutRecords verifies that most of the holders have recorded a batch. Any two majorities
// share a holder, so no two batches that overlap can both pass. The memo may be nil.
func CheckCutRecords(lane *lodging.Lane, batch lodging.Batch, records []federation.Statement, memo *sig.Memo) error {
	m := lane.Manifest()
	holders, err := recorders(m, lane.Office(), lane.BatchID(batch), records, func(s federation.Statement) error {
		return m.CheckMajority(PurposeCutRecord, s, memo)
	})
	if err == nil && !m.MostRecorders(lane.Office(), holders) {
		return inconsistent("no majority of the holders has recorded the batch")
	}
	return err
}
