package lodging

import (
	"bytes"
	"slices"
	"testing"

	"referendum/wire"
)

// withCheats is two honest lodgements, and one that is spoilt in each layer.
func withCheats() []Lodgement {
	return append(honest(0, 2), depositing(2, lane.SpoiltEnvelope(seed())), lane.Sign(keyOf(3), lane.SpoiltDeposit(keyOf(3).Public(), seed())))
}

func FuzzLodgement(f *testing.F) {
	good := honest(0, 1)[0].Append(nil)
	f.Add(good)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		r := wire.NewReader(encoded)
		if g := ReadLodgement(r); r.Done() == nil && lane.Check(g) == nil && !bytes.Equal(encoded, good) {
			t.Fatal("a forged lodgement passes")
		}
	})
}

func FuzzReply(f *testing.F) {
	batch, good := firstMix(0, withCheats())
	f.Add(good.Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reply := ReadReply(wire.NewReader(encoded))
		if transcript, err := lane.MixEnvelopes(officeSecret, batch, reply, Opened{}.Repeats(&reply.Mix)); err == nil {
			wantBallots(t, transcript, 0, 2)
		}
	})
}

func FuzzTranscript(f *testing.F) {
	good := mixed(Opened{}, 0, withCheats())
	f.Add(good.Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		transcript, err := ParseTranscript(encoded)
		if err != nil {
			return
		}
		if !bytes.Equal(transcript.Encode(), encoded) {
			t.Fatal("a transcript has two encodings")
		}
		if lane.CheckMixes(transcript) == nil && transcript.Batch.Equal(good.Batch) {
			wantBallots(t, transcript, 0, 2)
		}
	})
}

// Whatever a voter puts in a deposit, the batch is mixed, and the honest ballot comes out.
func FuzzEnvelope(f *testing.F) {
	f.Add([]byte(envelopeOf(0)))
	f.Add([]byte(lane.SpoiltEnvelope(seed())))
	f.Fuzz(func(t *testing.T, content []byte) {
		envelope := make(Parcel, lane.deposit.size)
		copy(envelope, content)
		faces := mixed(Opened{}, 0, append(honest(0, 1), depositing(1, envelope))).Envelopes.Faces
		if !slices.ContainsFunc(faces, func(face []byte) bool { return bytes.Equal(face, ballotOf(0)) }) {
			t.Fatal("the honest ballot is lost")
		}
	})
}
