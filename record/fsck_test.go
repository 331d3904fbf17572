package record_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha512"
	"os"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/tessera/api"
	"github.com/transparency-dev/tessera/fsck"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/sig"
)

// tiles serves a sealed log to Tessera, with one bit of one tile flipped.
type tiles struct {
	log     *record.SealedLog
	damaged func(tlog.Tile) bool
}

func checkpointOf(seal *record.Seal, replicas ...int) []byte {
	var signatures []federation.ReplicaSignature
	for _, replica := range replicas {
		key := fed.Signer(town, replica).Key()
		signatures = append(signatures, federation.ReplicaSignature{
			Replica: replica, Signature: record.SignCheckpoint(&key, seal.CheckpointText(manifest)),
		})
	}
	return must.Get(seal.Checkpoint(manifest, signatures))
}

func (s tiles) ReadCheckpoint(context.Context) ([]byte, error) {
	return checkpointOf(s.log.Seal(), 0, 2), nil
}

func (s tiles) ReadTile(_ context.Context, level, n uint64, width uint8) ([]byte, error) {
	return s.read(int(level), n, width)
}

func (s tiles) ReadEntryBundle(_ context.Context, n uint64, width uint8) ([]byte, error) {
	return s.read(record.EntryLevel, n, width)
}

func (s tiles) read(level int, n uint64, width uint8) ([]byte, error) {
	t := tlog.Tile{H: record.TileHeight, L: level, N: int64(n), W: cmp.Or(int(width), record.TileWidth)}
	data, err := s.log.Tile(t)
	if err != nil {
		return nil, os.ErrNotExist
	}
	if s.damaged != nil && s.damaged(t) {
		data[len(data)-1] ^= 1
	}
	return data, nil
}

func (s tiles) fsck(ctx context.Context) error {
	verifier := must.Get(note.NewVerifier(must.Get(record.VerifierKey(manifest, federation.ReplicaID{Office: town, Replica: 2}, 0))))
	hashBundle := func(raw []byte) (hashes [][]byte, err error) {
		var bundle api.EntryBundle
		err = bundle.UnmarshalText(raw)
		for _, entry := range bundle.Entries {
			hashes = append(hashes, rfc6962.DefaultHasher.HashLeaf(entry))
		}
		return hashes, err
	}
	// A worker quits at its first mismatch, and the check hangs if none is left.
	// One bad bundle spoils at most one tile a level.
	return fsck.New(record.Origin(manifest, town, 0), verifier, s, hashBundle, fsck.Opts{N: 8}).Check(ctx)
}

func TestTesseraAcceptsASealedLog(t *testing.T) {
	for _, size := range []int{0, 1, 255, 256, 257, 12_345, 70_000} {
		box, _ := filledBox(size)
		log := box.Seal()
		if err := (tiles{log: log}).fsck(t.Context()); err != nil || log.Seal().Size != uint64(size) {
			t.Errorf("%d entries, sealed as %d: %v", size, log.Seal().Size, err)
		}
	}
}

func TestTesseraRejectsACorruptedLog(t *testing.T) {
	box, _ := filledBox(700)
	log := box.Seal()
	for _, at := range [][2]int{{-1, 0}, {-1, 1}, {-1, 2}, {0, 0}, {0, 1}, {0, 2}, {1, 0}} {
		damaged := func(t tlog.Tile) bool { return t.L == at[0] && t.N == int64(at[1]) }
		if (tiles{log, damaged}).fsck(t.Context()) == nil {
			t.Errorf("a flipped bit in tile %d of level %d passed", at[1], at[0])
		}
	}
}

func TestACheckpointNeedsAMajorityAndItsSeal(t *testing.T) {
	box, _ := filledBox(10)
	seal := box.Seal().Seal()
	check := func(b []byte) error { return seal.CheckCheckpoint(manifest, b) }
	refusesEveryChange(t, checkpointOf(seal, 0, 1), check)
	other := *seal
	other.Size++
	for name, bad := range map[string][]byte{
		"one signer": checkpointOf(seal, 1), "one signer twice": checkpointOf(seal, 1, 1), "another log": checkpointOf(&other, 0, 1),
	} {
		if check(bad) == nil {
			t.Errorf("%s passed", name)
		}
	}
}

func TestACheckpointsSignatureIsJudgedLikeAnyOther(t *testing.T) {
	box, _ := filledBox(10)
	seal, key := box.Seal().Seal(), fed.Signer(town, 0).Key()
	text, public := seal.CheckpointText(manifest), key.Public()
	// The nonce is a point of order 8, which only a cofactored check lets pass.
	nonce := new(curve.CompressedEdwardsY).SetEdwardsPoint(curve.EIGHT_TORSION[1])
	expanded, hash := sha512.Sum512(key[:32]), sha512.Sum512(slices.Concat(nonce[:], public[:], text))
	s := must.Get(edwards25519.NewScalar().SetUniformBytes(hash[:]))
	s.Multiply(s, must.Get(edwards25519.NewScalar().SetBytesWithClamping(expanded[:32])))
	odd, second := sig.Signature(slices.Concat(nonce[:], s.Bytes())), fed.Signer(town, 1).Key()
	if !record.VerifyCheckpoint(public, text, odd) || ed25519.Verify(public[:], text, odd[:]) {
		t.Fatal("control: peers should take the signature, and the standard library should not")
	}
	signatures := []federation.ReplicaSignature{{Replica: 0, Signature: odd}, {Replica: 1, Signature: record.SignCheckpoint(&second, text)}}
	if err := seal.CheckCheckpoint(manifest, must.Get(seal.Checkpoint(manifest, signatures))); err != nil {
		t.Error(err)
	}
}
