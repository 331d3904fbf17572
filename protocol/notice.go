package protocol

import (
	"time"

	"referendum/federation"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

const purposeNoted sig.Purpose = "noted"

// NoticeFrame encodes a voter's notice that it was kept out.
func NoticeFrame(k record.KeptOut) []byte { return record.AppendKeptOut([]byte{byte(KindNotice)}, k) }

// ParseNotice decodes the body of a frame. It does not check the signature.
func ParseNotice(body []byte) (record.KeptOut, error) {
	r := wire.NewReader(body)
	return record.ReadKeptOut(r), r.Done()
}

// Noted is what one replica's log says of the lanes of a notice. The office takes none in a lane that is in no field.
type Noted struct {
	Credential sig.PublicKey
	Recorded   federation.Lanes // the log has a notice of the credential
	InSeal     federation.Lanes // the seal counts the voter as not served, so none is needed
	Closing    federation.Lanes // are past their closing time and not closed yet, so the voter must ask again

	// These let a voter see whether it began by last call. It asks for them with a notice that has no lanes.
	Clock  time.Time
	Closes []time.Time // by lane, with any extension
}

// Frame signs n for a voter.
func (n Noted) Frame(signer *federation.Signer) []byte {
	body := wire.AppendU32(wire.AppendU32(wire.AppendU32(n.Credential[:], int(n.Recorded)), int(n.InSeal)), int(n.Closing))
	body = wire.AppendList(appendTime(body, n.Clock), n.Closes, appendTime)
	return signer.Statement(purposeNoted, body).Append([]byte{byte(KindNoted)})
}

// CheckNoted decodes the body of a frame, and returns the replica of an office that signed it.
func CheckNoted(m *federation.Manifest, office int, body []byte, memo *sig.Memo) (n Noted, replica int, _ error) {
	r := wire.NewReader(body)
	signed := federation.ReadStatement(r)
	if signed.Office != office || len(signed.Signatures) != 1 {
		r.Fail("an answer that is not of one replica of the office")
	}
	if err := r.Done(); err != nil {
		return n, 0, err
	}
	if err := m.CheckSigned(purposeNoted, signed, memo); err != nil {
		return n, 0, err
	}
	r = wire.NewReader(signed.Body)
	r.Fill(n.Credential[:])
	n.Recorded, n.InSeal, n.Closing = federation.Lanes(r.U32()), federation.Lanes(r.U32()), federation.Lanes(r.U32())
	n.Clock, n.Closes = readTime(r), wire.ReadList(r, federation.MaxLanes, readTime)
	return n, signed.Signatures[0].Replica, r.Done()
}
