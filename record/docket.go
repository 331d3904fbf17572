package record

import (
	"maps"
	"math"
	"slices"

	"referendum/federation"
	"referendum/lodging"
	"referendum/merkle"
	"referendum/sig"
	"referendum/wire"
)

// PurposeDocket labels the replicas' signatures on a docket's body.
const PurposeDocket sig.Purpose = "docket"

// Held is the position of a lodgement whose pool is still below the floor.
const Held = -1

// A Standing is what an office says of one lodgement.
//
// With a position it promises that the sealed log has the member in the batch of that position.
// A held one is promised less: the log has it in the first batch, or lists it as not served, or
// has the order that cancelled its credential.
type Standing struct {
	Referendum int
	Lane       sig.Digest // see [lodging.Lane.ID]
	Credential sig.PublicKey
	Stub       lodging.Stub
	Position   int // in the pool, from 0; or Held
}

// NewStanding returns the standing of a member at a position, which may be Held.
func NewStanding(lane *lodging.Lane, member lodging.Member, position int) Standing {
	return Standing{lane.Referendum(), lane.ID(), member.Credential, member.Stub, position}
}

// Held reports whether the lodgement waits for its pool to reach the floor.
func (s Standing) Held() bool { return s.Position == Held }

func (s Standing) append(b []byte) []byte {
	b = append(wire.AppendU32(b, s.Referendum), s.Lane[:]...)
	return wire.AppendU32(append(append(b, s.Credential[:]...), s.Stub[:]...), s.Position)
}

func readStanding(r *wire.Reader) (s Standing) {
	s.Referendum = r.U32()
	r.Fill(s.Lane[:])
	r.Fill(s.Credential[:])
	r.Fill(s.Stub[:])
	if s.Position = r.U32(); uint32(s.Position) == math.MaxUint32 {
		s.Position = Held
	}
	return s
}

func (s Standing) leaf() merkle.Hash {
	var buffer [160]byte
	return merkle.LeafHash(s.append(buffer[:0]))
}

// A Docket is the standings that one entry of an office's log gave. A majority signs the root
// of their Merkle tree once, which makes a receipt for each. It is safe for concurrent use.
type Docket struct {
	standings []Standing
	tree      *merkle.Tree
	body      []byte
}

// NewDocket returns the docket of some standings, in any lanes, and keeps the slice.
func NewDocket(standings []Standing) *Docket {
	leaves := make([]merkle.Hash, len(standings))
	promised := map[int]int{}
	for i, s := range standings {
		leaves[i] = s.leaf()
		if !s.Held() {
			promised[s.Referendum] = max(promised[s.Referendum], s.Position+1)
		}
	}
	tree := merkle.New(leaves)
	root := tree.Root()
	body := append(wire.AppendU32([]byte{version}, tree.Len()), root[:]...)
	body = wire.AppendList(body, slices.Sorted(maps.Keys(promised)), func(b []byte, referendum int) []byte {
		return wire.AppendU32(wire.AppendU32(b, referendum), promised[referendum])
	})
	return &Docket{standings, tree, slices.Clip(body)}
}

// Body returns what the replicas sign, which the caller must not change.
func (d *Docket) Body() []byte { return d.body }

// A docketBody is what Body encodes.
type docketBody struct {
	size     int
	root     merkle.Hash
	promises []byte // each a referendum, and what [PromisedBy] returns for it
}

func readDocketBody(r *wire.Reader) (b docketBody) {
	r.Version(version)
	b.size = r.U32()
	r.Fill(b.root[:])
	b.promises = r.Take(8 * r.Count(federation.MaxLanes))
	return b
}

// PromisedBy returns how many lodgements a referendum's pool must have at least, if a docket's
// body is true. That names no voter, so anyone can be shown it. It is 0 for any other bytes.
func PromisedBy(body []byte, referendum int) int {
	b, _ := parse("docket", body, readDocketBody)
	for r := wire.NewReader(b.promises); r.Len() > 0; {
		if of, promised := r.U32(), r.U32(); of == referendum {
			return promised
		}
	}
	return 0
}

// Receipt returns that of the standing at an index, given the office's signatures of the body.
func (d *Docket) Receipt(index, office int, signatures []federation.ReplicaSignature) *LodgedReceipt {
	return &LodgedReceipt{
		Standing: d.standings[index], Index: index, Path: d.tree.Prove(index),
		Statement: federation.Statement{Office: office, Body: d.Body(), Signatures: signatures},
	}
}
