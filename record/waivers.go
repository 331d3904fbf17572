package record

import (
	"bytes"
	"encoding/base64"
	"fmt"

	"referendum/federation"
	"referendum/sig"
)

// The waivers of a registration's cards go before its text. They reach the office's replicated log and no public
// record, or a thief could use one again for a question that its card was not scanned for.
const (
	waiversKey = "waivers "
	waiverSize = len(sig.Signature{})

	// MaxPostedOrderSize bounds an order as it is sent.
	MaxPostedOrderSize = MaxOrderSize + len(waiversKey) + (MaxCards*waiverSize+2)/3*4 + 1
)

func waiversLine(waivers []sig.Signature) []byte {
	var joined []byte
	for _, waiver := range waivers {
		joined = append(joined, waiver[:]...)
	}
	return append(base64.StdEncoding.AppendEncode([]byte(waiversKey), joined), '\n')
}

// openWaived reads a registration behind its waivers, and checks each of those.
func openWaived(m *federation.Manifest, text []byte) (*Order, error) {
	line, rest, _ := bytes.Cut(text, []byte("\n"))
	o, err := OpenOrder(m, rest)
	if err != nil {
		return nil, err
	}
	joined, err := base64.StdEncoding.AppendDecode(nil, line[len(waiversKey):])
	if err != nil || o.Register == nil || len(joined) != len(o.Register.Cards)*waiverSize {
		return nil, malformed("only a registration has waivers, and one for each card")
	}
	var claims sig.Batch
	for i, card := range o.Register.Cards {
		o.Waivers = append(o.Waivers, sig.Signature(joined[i*waiverSize:]))
		if !federation.IsPaperKey(card) { // which can sign nothing, and has no online vote to lose
			claims.Add(card, federation.WaiverDigest(), o.Waivers[i])
		}
	}
	if !bytes.Equal(o.Dispatched(), text) {
		return nil, malformed("the order's waivers are not in canonical form")
	}
	if len(claims.Verify()) > 0 {
		return nil, fmt.Errorf("%w: the desk has not read one of these cards", ErrSignature)
	}
	return o, nil
}
