// Package protocol defines what voters, offices and relays say to each other.
// It only encodes and decodes; docs/protocol.md gives the order of events.
//
// A voter has one connection, to a replica of its own office. It is a WebSocket
// on which each binary message is one frame: a kind byte and a body. The version
// of all these messages is the one in [Path].
package protocol

// Path is the URL path at which a replica takes voters.
const Path = "/v3/join"

// A Kind is the first byte of a frame.
type Kind uint8

// The kinds of frame. Where no type is named, package shuffle defines the body.
const (
	// To the office.
	KindJoin   Kind = 1 // Join: first, and in answer to KindAgain
	KindAnswer Kind = 2 // Answer
	// KindLodgements answers KindLodge.
	KindLodgements Kind = 3 // Lodgements
	// KindCheck may follow an enquiry in place of a join, and is the last frame of its connection.
	KindCheck Kind = 13 // Check
	// KindNotice is the only frame of its connection.
	KindNotice Kind = 14 // see NoticeFrame
	// KindEnquiry may come before the first join.
	KindEnquiry Kind = 15 // Enquiry

	// To the voter.
	KindTicket     Kind = 16 // Ticket: in answer to a join, and whenever the door has been quiet for a beat
	KindQueued     Kind = 17 // Queued
	KindInvitation Kind = 18 // the roster
	KindReceipts   Kind = 20 // see ReceiptsFrame
	KindVoid       Kind = 22 // Void
	KindAgain      Kind = 23 // empty or TooLate: join again, with a fresh key
	KindRefusal    Kind = 24 // a signed Refusal
	// KindConfirmation goes only to a voter whose join is wary.
	KindConfirmation Kind = 25 // a signed Confirmation
	KindLodge        Kind = 26 // Lodge
	KindLodged       Kind = 27 // see LodgedFrame
	// KindAmendments may come before any other frame, and answers none.
	KindAmendments Kind = 32 // see federation.Manifest.Amend
	// KindWait is empty. A full door sends it seldom, in place of beats, while it holds a join back.
	KindWait Kind = 29
	// KindNoted answers KindNotice.
	KindNoted Kind = 30 // a signed Noted
	// KindBriefing answers KindEnquiry.
	KindBriefing Kind = 31 // Briefing
	// KindChecked ends the answer to KindCheck, after any KindReceipts and KindLodged.
	KindChecked Kind = 33 // see CheckedFrame
)

// TooLate is the body of KindAgain for a voter whose run has gone on without it.
const TooLate = "\x01"

// Limits on the size of a frame, in bytes.
const (
	// MaxVoterFrame fits an answer of 32 lanes in a batch of 200, with ballots of 32 options.
	MaxVoterFrame = 200 << 10
	// MaxServerFrame fits the receipts of such a batch, if cheats have moved all its ballots.
	MaxServerFrame = 512 << 10
)

// LargeOffice is the electorate from which an office's replicas share its
// voters' connections. Below it, voters try replica 0 first.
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
