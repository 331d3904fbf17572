package protocol

import (
	"encoding/base64"
	"fmt"
	"strings"
)

// A voter's first frame rides in its request for a WebSocket, which saves a round
// trip. A page can set no part of that request but the URL, which gets logged, and
// the list of subprotocols. So the frame is offered as a subprotocol.
const (
	// Subprotocol is the one that a replica chooses.
	Subprotocol = "referendum"
	// MaxFirstFrame is the size in bytes of the largest frame that a request carries.
	MaxFirstFrame = 512

	firstFramePrefix = "frame."
)

// Offer returns the subprotocols to ask for. A voter who gives no frame here sends
// its first as an ordinary message.
func Offer(first []byte) []string {
	if len(first) == 0 {
		return []string{Subprotocol}
	}
	return []string{Subprotocol, firstFramePrefix + base64.RawURLEncoding.EncodeToString(first)}
}

// ParseOffer returns the frame in a Sec-WebSocket-Protocol header, or nil if there is none.
func ParseOffer(header string) ([]byte, error) {
	for name := range strings.SplitSeq(header, ",") {
		text, found := strings.CutPrefix(strings.TrimSpace(name), firstFramePrefix)
		if !found {
			continue
		}
		first, err := base64.RawURLEncoding.DecodeString(text)
		if err != nil || len(first) == 0 || len(first) > MaxFirstFrame {
			return nil, fmt.Errorf("the first frame must be 1 to %d bytes, in base64url without padding", MaxFirstFrame)
		}
		return first, nil
	}
	return nil, nil
}
