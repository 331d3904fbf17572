package gateway

import (
	"errors"
	"net/http"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/server/ohttp"
	"referendum/protocol"
	"referendum/record"
	"referendum/sig"
)

// retryAfter is how long a voter waits after a temporary refusal.
const retryAfter = 500 * time.Millisecond

// A request is an opened envelope. It ends with one of receipt, proof and
// refusal set, unless it is blank, or did not open and so has no responder.
type request struct {
	responder *ohttp.Responder
	cast      *record.Cast
	deposited bool // it is to be taken only among a crowd
	blank     protocol.ProofQuery
	query     *protocol.ProofQuery

	receipt *record.Receipt
	proof   *record.Proof
	refusal protocol.Code
}

func (r request) isTakenBlank() bool { return r.cast == nil && r.deposited && r.refusal == 0 }

// open runs outside any turn.
func (g *Gateway) open(envelopes [][]byte) []request {
	requests := make([]request, len(envelopes))
	for i, envelope := range envelopes {
		if len(envelope) > protocol.MaxEnvelope {
			continue
		}
		if opened, responder, err := g.keys.Open(envelope); err == nil {
			requests[i] = parse(opened)
			requests[i].responder = responder
		}
	}
	return requests
}

func parse(opened ohttp.Request) request {
	switch {
	case opened.Method != http.MethodPost:
	case opened.Path == protocol.PathBallot, opened.Path == protocol.PathDeposit:
		if cast, err := record.ParseCast(opened.Body); err == nil {
			return request{cast: &cast, deposited: opened.Path == protocol.PathDeposit}
		}
	case opened.Path == protocol.PathBlank:
		blank, err := protocol.ParseProofQuery(opened.Body) // one that names no token has no part in a crowd
		return request{blank: blank, deposited: err == nil}
	case opened.Path == protocol.PathProof:
		if query, err := protocol.ParseProofQuery(opened.Body); err == nil {
			return request{query: &query}
		}
	}
	return request{refusal: protocol.Malformed}
}

// screen answers from applied state the requests that it can, and returns the
// casts that must go through the log.
func (g *Gateway) screen(requests []request) []record.Cast {
	for i := range requests {
		if r := &requests[i]; r.query != nil {
			r.proof, r.refusal = g.prove(r.query)
		} else if r.cast != nil {
			r.refusal = g.Box.Refuses(&r.cast.Ballot)
		}
	}
	crowds, casts := g.crowdsOf(requests), make([]record.Cast, 0, len(requests))
	for i := range requests {
		switch r := &requests[i]; {
		case r.refusal != 0:
		case g.exposed(r, crowds):
			r.refusal = protocol.NoCrowd
		case r.cast != nil:
			casts = append(casts, *r.cast)
		}
	}
	return casts
}

func (g *Gateway) prove(query *protocol.ProofQuery) (*record.Proof, protocol.Code) {
	log, seal, err := g.Sealed(query.Referendum)
	switch {
	case errors.Is(err, api.ErrNotFound):
		return nil, protocol.Malformed
	case err != nil:
		return nil, protocol.NotSealed
	}
	inclusion, found := log.Prove(query.Run, query.Token)
	if !found {
		return nil, protocol.NotInLog
	}
	return &record.Proof{Inclusion: inclusion, Seals: []federation.Statement{seal}}, 0
}

// settle answers the ballots that went through the log.
func (g *Gateway) settle(j *job, tree record.Bundle, signed federation.Statement) {
	for i := range j.requests {
		r := &j.requests[i]
		if r.cast == nil || r.refusal != 0 {
			continue
		}
		var saved bool
		if r.receipt, saved = tree.Receipt(*r.cast, signed); saved {
			continue
		}
		// If the box has nothing against the ballot, its signature was false.
		if r.refusal = g.Box.Refuses(&r.cast.Ballot); r.refusal == 0 {
			r.refusal = protocol.BadBallot
		}
	}
}

// reply seals every request's answer, and sends them all to the relay.
func (g *Gateway) reply(j *job) {
	replies := protocol.Dispatch{Topic: protocol.TopicReplies, Run: j.run, Bundle: j.bundle}
	var message []byte
	g.Host.Work(func() {
		replies.Items = make([][]byte, len(j.requests))
		for i := range j.requests {
			replies.Items[i] = j.requests[i].seal(g.Signer)
		}
		message = replies.Encode()
	}, func() {
		g.drop(j)
		g.Host.Send(j.relay, host.KindToRelay, message)
	})
}

// seal returns the encrypted answer, or nil if there can be none. A refusal is
// as long as a receipt or a proof, so the relay cannot tell them apart.
func (r *request) seal(signer *federation.Signer) []byte {
	if r.responder == nil {
		return nil
	}
	response, padding := ohttp.Response{Status: protocol.StatusDone}, protocol.ReplyPadding
	var token sig.PublicKey
	if r.cast != nil {
		token = r.cast.Token
	} else if r.query != nil {
		token, padding = r.query.Token, protocol.ProofPadding
	}
	switch {
	case r.receipt != nil:
		response.Body = r.receipt.Encode()
	case r.proof != nil:
		response.Body = r.proof.Encode()
	case r.refusal != 0:
		refusal := protocol.Refusal{Code: r.refusal, Subject: token}
		if refusal.Code.Temporary() {
			refusal.RetryAfter = retryAfter
		}
		response = ohttp.Response{Status: protocol.StatusRefused, Body: refusal.Sign(signer)}
	}
	sealed, err := r.responder.Seal(response, padding)
	if err != nil {
		return nil
	}
	return sealed
}
