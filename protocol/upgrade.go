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
	// Subprotocol is the one that a replica chooses if no frame has reached it, as behind a
	// proxy that passes on only the first. The voter then sends its frame as a message.
	Subprotocol = "referendum"
	// SubprotocolHeard is the one that it chooses if it has the frame.
	SubprotocolHeard = "heard"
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
	return []string{Subprotocol, firstFramePrefix + base64.RawURLEncoding.EncodeToString(first), SubprotocolHeard}
}

// ParseOffer returns the frame in a Sec-WebSocket-Protocol header, or nil if there is
// none, and the subprotocol to choose.
func ParseOffer(header string) (first []byte, choose string, err error) {
	var text string
	for name := range strings.SplitSeq(header, ",") {
		if name = strings.TrimSpace(name); strings.HasPrefix(name, firstFramePrefix) {
			text = name
		} else if name == SubprotocolHeard && text != "" {
			first, err := base64.RawURLEncoding.DecodeString(text[len(firstFramePrefix):])
			if err != nil || len(first) == 0 || len(first) > MaxFirstFrame {
				return nil, "", fmt.Errorf("the first frame must be 1 to %d bytes, in base64url without padding", MaxFirstFrame)
			}
			return first, SubprotocolHeard, nil
		}
	}
	return nil, Subprotocol, nil
}
