package lodging

import (
	"crypto/rand"

	"referendum/internal/base/bulk"
	"referendum/internal/base/group"
)

// equations adds up claims that sums of points are zero, each with a random weight.
// The total is zero only if each of them is, but for a chance of 2⁻¹²⁸.
type equations struct {
	points  []bulk.Encoded
	factors []group.Number
}

// Every set of equations begins with the two generators.
const (
	atG = iota
	atH
)

// generatorH blinds commitments. Nobody knows its logarithm, so nobody can open one in two ways.
var generatorH = bulk.NewFixed(group.HashPoint("lodging"))

var encodedGenerators = group.AppendPoints(nil, group.Base, generatorH.Point)

func newEquations() *equations {
	q := new(equations)
	q.include(encodedGenerators)
	return q
}

// include takes encoded points, end to end, and returns the position of the first.
func (q *equations) include(encoded []byte) int {
	first := len(q.points)
	q.points = group.AppendEach(q.points, encoded)
	q.factors = append(q.factors, make([]group.Number, len(q.points)-first)...)
	return first
}

// An equation is one claim, to which terms are added.
type equation struct {
	all    *equations
	weight group.Number
}

// begin starts the claim that the point at a position is the sum of the terms to come.
func (q *equations) begin(at int) equation {
	var random [group.Size]byte
	rand.Read(random[:16])
	weight := group.NumberOf(random)
	q.factors[at].Add(&q.factors[at], &weight)
	return equation{q, *weight.Negate(&weight)}
}

// plus adds a multiple of the point at a position.
func (e equation) plus(x *group.Number, at int) equation {
	factor := &e.all.factors[at]
	factor.MultiplyAdd(&e.weight, x, factor)
	return e
}

// hold also reports false if an encoding is not the canonical one of a point.
func (q *equations) hold() bool {
	list, bad := bulk.Decode(q.points)
	terms := make([]bulk.Term, len(q.factors))
	for at := range terms {
		terms[at] = bulk.Term{At: at, Scalar: group.ScalarOf(&q.factors[at])}
	}
	return bad == nil && list.Combine(terms) == bulk.Encoded{}
}

// commitment returns the terms of value·G + blinder·H.
func commitment(value, blinder *group.Number) []bulk.Multiple {
	return []bulk.Multiple{group.Times(value, bulk.Base), group.Times(blinder, generatorH)}
}

// appendResponse appends a Schnorr proof's answer for one secret.
func appendResponse(b []byte, nonce, challenge, secret *group.Number) []byte {
	return group.AppendNumber(b, new(group.Number).MultiplyAdd(challenge, secret, nonce))
}

func negative(x *group.Number) *group.Number { return new(group.Number).Negate(x) }
