// Package protocol defines what voters, offices and relays say to each other.
// It only encodes and decodes; docs/protocol.md gives the order of events.
//
// A voter has two legs. On the named leg it talks to its own office, which
// knows who it is. On the relayed leg it talks to a relay, which does not.
// Both are WebSockets on which each binary message is one frame: a kind byte
// and a body. The version of all these messages is the one in the paths.
package protocol

import (
	"time"
)

// A Leg is one of a voter's two connections.
type Leg uint8

// The legs.
const (
	Named Leg = iota
	Relayed
)

// Path returns the URL path at which a replica takes the leg.
func (l Leg) Path() string {
	if l == Named {
		return "/v1/join"
	}
	return "/v1/relay"
}

// A Kind is the first byte of a frame.
type Kind uint8

// The kinds of frame. Where no type is named, package shuffle defines the body.
const (
	// The named leg.
	KindHello      Kind = 1 // to the voter: Hello
	KindJoin       Kind = 2 // to the office: Join
	KindQueued     Kind = 3 // to the voter: Queued
	KindInvitation Kind = 4 // to the voter
	KindCommit     Kind = 5 // to the office
	KindList       Kind = 6 // to the voter
	KindVector     Kind = 7 // to the office, once the relay holds the Deposit; it then hangs up
	KindRefusal    Kind = 8 // to the voter: a signed Refusal
	KindRelay      Kind = 9 // to the voter: Relay

	// The relayed leg.
	KindWatch    Kind = 16 // to the relay, first, and again for the rerun of a failed run: Watch
	KindWaiting  Kind = 17 // to the voter, empty: the relay is there. Also to the office, while a vector waits for KindHeld
	KindStatus   Kind = 18 // to the voter
	KindShares   Kind = 19 // to the relay
	KindOutcome  Kind = 20 // to the voter: a federation.Statement of a record.Outcome
	KindOpening  Kind = 21 // to the relay
	KindEnvelope Kind = 22 // to the relay: Parcel, an encapsulated request that was not deposited
	KindReply    Kind = 23 // to the voter: Parcel, the encapsulated response
	KindWithheld Kind = 26 // to the voter, empty: the run's bundle lacks an envelope that it claims
	KindDeposit  Kind = 27 // to the run's first relay: Deposit
	KindHeld     Kind = 28 // to the voter, empty: the relay holds its Deposit
	KindClaim    Kind = 29 // to the relay: Parcel, which asks for the reply to a deposited envelope
)

// Limits on the size of a frame, in bytes.
const (
	// MaxVoterFrame fits a vector of 32 lanes in a batch of 200.
	MaxVoterFrame = 112 << 10
	// MaxServerFrame fits the largest outcome or status.
	MaxServerFrame = 512 << 10
)

// A waiting voter hears something at least this often, so longer silence means
// that the other end is gone.
const (
	NamedKeepAlive   = 3 * time.Second
	RelayedKeepAlive = time.Second
)

// RelaySilence is how long a relay may say nothing, beyond the connection's own
// delay, before a voter leaves it.
const RelaySilence = 2*RelayedKeepAlive + time.Second/2

// LargeOffice is the electorate from which an office's replicas share its
// voters' connections and envelopes. Below it, voters try replica 0 first.
const LargeOffice = 200_000

// Frame returns the frame with the given kind and body.
func Frame(kind Kind, body []byte) []byte {
	return append(append(make([]byte, 0, 1+len(body)), byte(kind)), body...)
}

// Split takes a frame apart. An empty frame has kind 0, which nobody accepts.
func Split(frame []byte) (Kind, []byte) {
	if len(frame) == 0 {
		return 0, nil
	}
	return Kind(frame[0]), frame[1:]
}
