package api

import (
	"encoding/hex"
	"fmt"

	"referendum/federation"
	"referendum/lodging"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

// The names of what officials need to mix an office's batches from a backup. All lie in a referendum's directory.
const (
	// BatchListName is the list of a closed pool that waits for its holders.
	BatchListName = "pool"
	// DepositsName takes a pass and a batch's id, and gives that batch and its deposits.
	DepositsName = "pool/deposits"
	// MixName takes a pass, a batch's id and the holders' mix of it.
	MixName = "pool/mix"
)

// The names under which a holder shows what it has recorded. An office's id and a referendum's follow each.
const (
	// HeldPoolDir has the ids of the batches.
	HeldPoolDir = "held-pools/"
	// HeldBatchDir has each of those batches, under its id.
	HeldBatchDir = "held-batches/"
)

// MaxPoolMessage bounds a batch with its deposits, and its transcript.
const MaxPoolMessage = 8 << 20

// MaxMixRequest bounds what is sent to an office's MixName. It is tight, since anyone can send that.
func MaxMixRequest(m *federation.Manifest, office int) int {
	const besideParcel = 512 // for each member: its face or the proof that it is spoilt, and its part of the mix's proof
	choices := 0
	for _, referendum := range m.Offices[office].Referenda {
		choices = max(choices, record.Choices(m, referendum))
	}
	return record.MaxRecoverySize + (m.Mixing.Batch+m.Mixing.Floor)*(lodging.DepositSize(choices)+besideParcel)
}

func (r Reader) maxBatchIDs(office int) int {
	const beside = 1 << 10
	return beside + record.MaxBatches(r.Manifest, office)*len(sig.Digest{})
}

// BatchList returns the list of a closed pool with batches left to mix. It is ErrNotFound for any other.
func (r Reader) BatchList(referendum int) (*record.BatchList, error) {
	return read(r, ReferendumName(r.Manifest, referendum, BatchListName), r.maxBatchIDs(r.Office), func(body []byte) (*record.BatchList, error) {
		list, err := record.OpenBatchList(r.Manifest, body, r.Memo)
		if err == nil && (list.Office != r.Office || list.Referendum != referendum) {
			err = fmt.Errorf("%w: the list is that of another office or referendum", record.ErrInconsistent)
		}
		return list, err
	})
}

// MixedBatch returns the members of a closed pool's batch, given its first position and its id.
// It is ErrNotFound until the batch is mixed.
func (r Reader) MixedBatch(lane *lodging.Lane, first int, id sig.Digest) (lodging.Batch, error) {
	return read(r, runName(TranscriptDir, record.PoolRun(lane.Referendum(), first)), MaxPoolMessage, func(body []byte) (lodging.Batch, error) {
		t, err := lodging.ParseTranscript(body)
		if err != nil {
			return lodging.Batch{}, err
		}
		return t.Batch, record.CheckBatchID(lane, t.Batch, id)
	})
}

// HeldBatches returns the ids of another office's batches that this one has recorded as its holder.
// They are only the replica's word.
func (r Reader) HeldBatches(office, referendum int) ([]sig.Digest, error) {
	return read(r, r.heldName(HeldPoolDir, office, referendum), r.maxBatchIDs(office), func(body []byte) ([]sig.Digest, error) {
		list := wire.NewReader(body)
		ids := record.ReadBatchIDs(list, r.Manifest, office)
		return ids, list.Done()
	})
}

// HeldBatch returns one of those batches, which its own office has signed.
func (r Reader) HeldBatch(office, referendum int, id sig.Digest) (*record.Cut, error) {
	return read(r, r.heldName(HeldBatchDir, office, referendum)+"/"+hex.EncodeToString(id[:]), MaxPoolMessage, func(body []byte) (*record.Cut, error) {
		lane, cut, err := record.OpenShownCut(r.Manifest, body, r.Memo)
		if err != nil {
			return nil, err
		}
		if cut.Office != office || cut.Referendum != referendum {
			return nil, fmt.Errorf("%w: the batch is of another office or referendum", record.ErrInconsistent)
		}
		return cut, record.CheckBatchID(lane, cut.Batch, id)
	})
}
