// Package lodging lets a voter leave a ballot in one request, with nobody else online.
// It does no I/O and draws no secret: all that it makes follows from its arguments.
//
// The voter wraps the ballot twice. The inner [Parcel] is the envelope, which the
// voter's office can open. The outer one is the deposit, which the office's holders
// can open. A signed deposit is a [Lodgement], and waits in the office's pool.
//
// Once a [Batch] of them is cut, a holder takes off the outer layer, and then the office
// the inner. Each sorts what it finds, and proves in a [Mix] that it changed nothing.
// So a holder knows whose each envelope is, the office knows what each envelope
// holds, and neither alone can link a voter to a ballot. Anyone can check the batch's
// [Transcript], which has both mixes.
//
// docs/lodging.md argues why this is safe, and gives every format to the byte.
package lodging
