package voter

import (
	"context"
	"fmt"

	"referendum/api"
	"referendum/federation"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
)

// A dossier is one replica's answer to a check. A majority has signed its keys and its receipts.
type dossier struct {
	keys   *record.KeySet // nil if it has no receipts
	runs   []*record.Receipts
	lodged []*record.LodgedReceipt
	cast   federation.Lanes // in which the credential has a ballot, by that replica's word
	err    error
}

func (q enquirer) fetchDossier(ctx context.Context, replica federation.ReplicaID) (d dossier) {
	conn, err := q.transport.Dial(ctx, replica, protocol.Enquiry{Credential: q.Key.Public(), WantsKeys: true}.Frame())
	if err != nil {
		return dossier{err: fmt.Errorf("%w: %w", api.ErrUnreachable, err)}
	}
	defer conn.Close()
	briefing, err := q.awaitBriefing(ctx, conn)
	if err != nil {
		return dossier{err: err}
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })() // which only makes Receive return
	if d.err = q.readDossier(conn, &d); d.err == nil && d.cast != 0 {
		d.keys, d.err = record.OpenKeySet(q.Manifest, q.Office, briefing.Keys, nil)
	}
	return d
}

func (q enquirer) readDossier(conn Conn, d *dossier) error {
	if err := conn.Send(protocol.NewCheck(q.Manifest, &q.Key).Frame()); err != nil {
		return fmt.Errorf("%w: %w", api.ErrUnreachable, err)
	}
	for {
		frame, err := receive(q.Manifest, conn)
		if err != nil {
			return fmt.Errorf("%w: %w", api.ErrUnreachable, err)
		}
		hasRoom := len(d.runs)+len(d.lodged) < len(q.office().Referenda)
		switch kind, body := protocol.Split(frame); {
		case kind == protocol.KindChecked:
			d.cast, err = protocol.ParseChecked(body)
			return err
		case kind == protocol.KindReceipts && hasRoom:
			run, err := protocol.ParseReceipts(body)
			if err == nil {
				err = run.Check(q.Manifest.InForce(), q.Office, nil)
			}
			if err != nil {
				return err
			}
			d.runs = append(d.runs, run)
		case kind == protocol.KindLodged && hasRoom:
			lodged, err := protocol.ParseLodged(body)
			if err == nil {
				err = lodged.Check(q.Manifest.InForce(), nil)
			}
			if err != nil {
				return err
			}
			d.lodged = append(d.lodged, lodged)
		default:
			return unexpected(kind)
		}
	}
}

// find makes every ballot that a check code allows in a referendum, until it has one that the dossier has too.
func (d *dossier) find(c *Config, code record.CheckCode, referendum int) (Checked, bool) {
	for try := range record.Tries {
		origin := record.SeedOrigin{Code: code, Try: try}
		for choice := range record.Choices(c.Manifest, referendum) {
			if receipt := d.receiptOf(c, origin, referendum, choice); receipt != nil {
				return Checked{referendum, Shown, choiceOf(c.Manifest, referendum, choice), receipt}, true
			}
		}
	}
	return Checked{}, false
}

// receiptOf returns the receipt of one possible ballot, without its choice, or nil.
func (d *dossier) receiptOf(c *Config, origin record.SeedOrigin, referendum, choice int) *record.Receipt {
	for _, signed := range d.lodged {
		lane := d.keys.Lane(referendum)
		if signed.Referendum != referendum || lane == nil {
			continue
		}
		lodgement, secret := record.Lodge(lane, &c.Key, origin.Seed(c.Manifest, &c.Key, referendum, true), choice)
		if !signed.Answers(lane, lodgement.Member()) {
			return nil
		}
		own := signed.Evidence()
		own.Secret = secret
		if kept, err := own.Receipt().WithoutChoice(c.Manifest); err == nil {
			return kept
		}
	}
	ballot := record.Encrypt(d.keys.Key(referendum), shuffle.RunID{}, referendum, origin.Seed(c.Manifest, &c.Key, referendum, false), choice)
	for _, run := range d.runs {
		ballot.Run = run.Run
		if receipt, found := run.Of(ballot); found {
			return receipt
		}
	}
	return nil
}

// A checkTally combines the replicas' dossiers.
type checkTally struct {
	*Config
	codes []record.CheckCode
	shown map[int]Checked    // by referendum
	cast  []federation.Lanes // each replica's word
}

func (t *checkTally) add(d *dossier) {
	t.cast = append(t.cast, d.cast)
	for _, referendum := range t.Referenda() {
		for _, code := range t.codes {
			if _, known := t.shown[referendum]; known || d.cast&t.office().LanesOf(referendum) == 0 {
				break
			}
			if checked, found := d.find(t.Config, code, referendum); found {
				t.shown[referendum] = checked
			}
		}
	}
}

// verdicts reports false while a ballot is not found, and no majority agrees on whether there is one.
func (t *checkTally) verdicts() (all []Checked, settled bool) {
	for _, referendum := range t.Referenda() {
		saySo := 0
		for _, cast := range t.cast {
			if cast&t.office().LanesOf(referendum) != 0 {
				saySo++
			}
		}
		checked, found := t.shown[referendum]
		switch {
		case found:
		case saySo >= t.office().Majority():
			checked = Checked{Referendum: referendum, Verdict: Unmatched}
		case len(t.cast)-saySo >= t.office().Majority():
			checked = Checked{Referendum: referendum, Verdict: NotVoted}
		default:
			return nil, false
		}
		all = append(all, checked)
	}
	return all, true
}
