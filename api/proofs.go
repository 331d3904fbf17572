package api

import (
	"fmt"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

const (
	// MaxQueries is the most proofs in one request.
	MaxQueries     = 256
	querySize      = len(shuffle.RunID{}) + len(sig.PublicKey{})
	MaxQueriesSize = 5 + MaxQueries*querySize
	// So few proofs cost less than reading their request did, so it is not worth
	// stepping aside for them at the gate.
	FewQueriesSize = 5 + 4*querySize
	// A path has at most 32 hashes, because an index has 32 bits.
	MaxProofsSize = 5 + MaxQueries*(1+record.BallotSize+5+32*tlog.HashSize)
)

// A Query names the ballot of one token.
type Query struct {
	Run   shuffle.RunID
	Token sig.PublicKey
}

func EncodeQueries(queries []Query) []byte {
	return wire.AppendList([]byte{version}, queries, func(b []byte, q Query) []byte {
		return append(append(b, q.Run[:]...), q.Token[:]...)
	})
}

func ParseQueries(body []byte) ([]Query, error) {
	return parseList(body, MaxQueries, func(r *wire.Reader) (q Query) {
		r.Fill(q.Run[:])
		r.Fill(q.Token[:])
		return q
	})
}

// EncodeProofs answers each query with whether the log has the ballot, and if
// so with its inclusion.
func EncodeProofs(log *record.SealedLog, queries []Query) []byte {
	each := 1 + record.BallotSize + 5 + bits.Len64(log.Seal().Size)*tlog.HashSize
	b := append(make([]byte, 0, 5+len(queries)*each), version)
	return wire.AppendList(b, queries, func(b []byte, q Query) []byte {
		inclusion, found := log.Prove(q.Run, q.Token)
		if b = wire.AppendBool(b, found); found {
			b = inclusion.Append(b)
		}
		return b
	})
}

// OpenProofs decodes what EncodeProofs made, and checks that each proof is of
// the ballot asked for and leads to the seal's root.
func OpenProofs(seal *record.Seal, queries []Query, body []byte) ([]*record.Inclusion, error) {
	proofs, err := parseList(body, len(queries), func(r *wire.Reader) *record.Inclusion {
		if !r.Bool() {
			return nil
		}
		return new(record.ReadInclusion(r))
	})
	if err != nil {
		return nil, fmt.Errorf("proofs: %w", err)
	}
	if len(proofs) != len(queries) {
		return nil, fmt.Errorf("%d answers to %d queries", len(proofs), len(queries))
	}
	for i, proof := range proofs {
		if proof == nil {
			continue
		}
		if (Query{proof.Ballot.Run, proof.Ballot.Token}) != queries[i] {
			return nil, fmt.Errorf("proof %d is of another ballot", i)
		}
		if err := proof.Check(seal); err != nil {
			return nil, fmt.Errorf("proof %d: %w", i, err)
		}
	}
	return proofs, nil
}
