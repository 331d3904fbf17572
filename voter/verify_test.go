package voter_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/ohttp"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
	"referendum/voter"
)

// A count is a closed vote with one ballot, as a voter.Web.
type count struct {
	*federationtest.Federation
	t                   *testing.T
	town, province, top int
	receipt             *record.Receipt
	log                 *record.SealedLog
	seals               []record.Filling // by office
	down                map[int]bool
}

func receiptOf(f *federationtest.Federation, office, choice int) *record.Receipt {
	token := record.NewTokenKey(f.Manifest, shuffle.RunID{1}, 0, [32]byte{7})
	cast := record.Cast{Ballot: record.NewBallot(f.Manifest, shuffle.RunID{1}, 0, &token, choice)}
	bundle := record.NewBundle([]record.Cast{cast})
	receipt, _ := bundle.Receipt(cast, f.Majority(office, record.PurposeReceipt, bundle.Body()))
	return receipt
}

func newCount(t *testing.T) *count {
	f := federationtest.New(federationtest.Tree(5, 2, 2))
	c := &count{Federation: f, t: t, town: f.Office("O-0-0"), province: f.Office("O-0"), top: f.Manifest.Top, down: map[int]bool{}}
	c.receipt = receiptOf(f, c.town, yes)
	c.seal(&c.receipt.Cast.Ballot)
	return c
}

// seal seals the town's log with a ballot or without, and every office above.
func (c *count) seal(ballot *record.Ballot) {
	box, own := record.NewBox(c.Manifest, c.town, 0), &c.receipt.Cast.Ballot
	box.Issue(record.Batch{Run: own.Run, Polynomial: shuffle.NewPolynomial([]shuffle.Tag{own.Tag()})})
	if ballot != nil {
		box.Add(ballot)
	}
	c.log = box.Seal()
	c.rollUp(-1, record.Filling{})
}

// rollUp seals every parent, with the given filling in place of one office's.
func (c *count) rollUp(odd int, filling record.Filling) {
	c.seals = recordtest.RollUp(c.Federation, 0, func(office int) record.Filling {
		switch {
		case office == odd:
			return filling
		case office == c.town:
			return record.Filling{Seal: recordtest.Sign(c.Federation, c.log.Seal())}
		case c.Manifest.Offices[office].Municipal():
			return recordtest.Sealed(c.Federation, 0, office, 1, 1, 1)
		}
		return record.Filling{}
	})
}

func (c *count) fail(office int) {
	c.rollUp(office, recordtest.Failed(c.Federation, 0, office, "flood"))
}

func (c *count) Fetch(_ context.Context, from federation.ReplicaID, path string, envelope []byte) (int, []byte, error) {
	if from.Office == c.town {
		c.t.Errorf("the voter asked their own office for %s (leak 8)", path)
	}
	switch seal := c.seals[from.Office].Seal; {
	case c.down[from.Office], envelope != nil && c.down[c.town]:
		return 0, nil, errors.New("down")
	case envelope != nil:
		return http.StatusOK, c.answer(envelope), nil
	case !strings.HasSuffix(path, "/federal/seal"):
		return http.StatusNotFound, nil, nil
	case seal == nil || from.Replica == 0: // which lags behind the others
		return http.StatusConflict, nil, nil
	default:
		return http.StatusOK, seal.Statement.Append(nil), nil
	}
}

func (c *count) answer(envelope []byte) []byte {
	request, responder, err := must.Get(ohttp.NewGateway(c.Secrets[c.town][0].Gateway)).Open(envelope)
	query := must.Get(protocol.ParseProofQuery(must.Get(request, err).Body))
	refusal := protocol.Refusal{Code: protocol.NotSealed, Subject: query.Token}
	if c.log != nil {
		if inclusion, found := c.log.Prove(query.Run, query.Token); found {
			proof := record.Proof{Inclusion: inclusion, Seals: []federation.Statement{recordtest.Sign(c.Federation, c.log.Seal()).Statement}}
			return must.Get(responder.Seal(ohttp.Response{Status: protocol.StatusDone, Body: proof.Encode()}, protocol.ProofPadding))
		}
		refusal.Code = protocol.NotInLog
	}
	return must.Get(responder.Seal(ohttp.Response{Status: protocol.StatusRefused, Body: refusal.Sign(c.Signer(c.town, 0))}, protocol.ProofPadding))
}

func TestVerify(t *testing.T) {
	for _, test := range []struct {
		name     string
		change   func(*count)
		standing voter.Standing
		office   string
		seals    int
		err      error
	}{
		{"counted", func(*count) {}, voter.Counted, "TOP", 3, nil},
		{"first relay down", func(c *count) {
			c.down[c.Manifest.RelayOrder(c.town, c.receipt.Cast.Run)[0].Office] = true
		}, voter.Counted, "TOP", 3, nil},
		{"still open", func(c *count) { c.log = nil; clear(c.seals) }, voter.Pending, "O-0-0", 0, nil},
		{"top not sealed", func(c *count) { c.seals[c.top].Seal = nil }, voter.Pending, "TOP", 2, nil},
		{"office down", func(c *count) { c.down[c.town] = true }, voter.Pending, "O-0-0", 0, voter.ErrUnreachable},
		{"province down", func(c *count) { c.down[c.province] = true }, voter.Pending, "O-0", 1, voter.ErrUnreachable},
		{"office failed", func(c *count) { c.fail(c.town) }, voter.Uncounted, "O-0-0", 1, nil},
		{"office failed and gone", func(c *count) { c.fail(c.town); c.down[c.town] = true }, voter.Uncounted, "O-0-0", 0, nil},
		{"province failed and gone", func(c *count) { c.fail(c.province); c.down[c.province] = true }, voter.Uncounted, "O-0", 1, nil},
		{"ballot dropped", func(c *count) { c.seal(nil) }, 0, "", 0, voter.ErrBroken},
		{"ballot swapped", func(c *count) { c.seal(&receiptOf(c.Federation, c.town, no).Cast.Ballot) }, 0, "", 0, voter.ErrBroken},
		{"another seal in the slot", func(c *count) {
			c.rollUp(c.town, recordtest.Sealed(c.Federation, 0, c.town, 0, 1, 0))
		}, 0, "", 0, voter.ErrBroken},
		{"altered receipt", func(c *count) { c.receipt.Cast.Choice = no }, 0, "", 0, voter.ErrReceipt},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newCount(t)
			test.change(c)
			got, err := voter.Verify(t.Context(), c.Manifest, c.receipt, c, nil)
			if !errors.Is(err, test.err) || got.Standing != test.standing || len(got.Seals) != test.seals ||
				test.office != "" && got.Office != c.Office(test.office) {
				t.Fatalf("got %+v, %v", got, err)
			}
			if got.Proof == nil {
				return
			}
			offline, err := voter.CheckProof(c.Manifest, must.Get(record.ParseProof(got.Proof.Encode())), nil)
			if err != nil || offline.Standing != got.Standing || offline.Office != got.Office {
				t.Errorf("offline, the proof says %+v, %v", offline, err)
			}
		})
	}
}
