package clerkpage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"referendum/internal/base/durable"
	"referendum/internal/base/plaintext"
	"referendum/internal/officials/setup"
	"referendum/record"
	"referendum/sig"
)

// Two officials sign each order and return, one after the other, and each types it in by herself. The first signature waits in a
// folder beside the poll book. Its file is the one that the commands pass on as --file, so it can be finished anywhere.

const (
	signaturesSuffix = ".signatures"
	// boardWait is how long the officials' office has to say whether one of them has been replaced.
	boardWait = 5 * time.Second
)

// A statement is a document that is to be signed, with what the page says of it.
type statement struct {
	document *record.Document
	name     string // under which its first signature waits
	section  string
	kind     string // the start of the keys of its texts
	facts    []line
	form     string // the address of the form in which it is typed
	remark   string // what both officials must type alike although the document does not have it, in one line
}

var signatureName = regexp.MustCompile(`^(paper|lost|died|return)-[0-9a-f-]+$`)

var hasSignature = regexp.MustCompile(`(?m)^signature \d`)

// signatureFile has the vote's hash in its name, since the next vote may be held in the same folder.
func (p *Page) signatureFile(name string) string {
	return filepath.Join(p.Books[0]+signaturesSuffix, fmt.Sprintf("%s-%x.signature", name, p.m.Hash[:4]))
}

// waiting returns a name if a first signature waits under it, and otherwise nothing.
func (p *Page) waiting(name string) string {
	if _, err := os.Stat(p.signatureFile(name)); err != nil {
		return ""
	}
	return name
}

func (p *Page) forget(name string) {
	_ = os.Remove(p.signatureFile(name)) // one that stays can still be discarded
}

// goesBack reports whether an official has chosen not to sign. She gets her form again, as she has filled it in.
func (v *visit) goesBack() bool { return v.r.PostForm.Has("back") }

func (v *visit) discards() bool { return signatureName.MatchString(v.r.PostFormValue("discard")) }

func (v *visit) discard(then string) error {
	if err := os.Remove(v.signatureFile(v.r.PostFormValue("discard"))); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	v.redirect(then)
	return nil
}

func (v *visit) downloadSignature() {
	name := v.r.FormValue("name")
	if !signatureName.MatchString(name) {
		http.NotFound(v.w, v.r)
		return
	}
	v.w.Header().Set("Content-Disposition", "attachment; filename="+filepath.Base(v.signatureFile(name)))
	http.ServeFile(v.w, v.r, v.signatureFile(name))
}

// upload returns a file of the form, or nil if none was chosen.
func (v *visit) upload(field string) []byte {
	file, _, err := v.r.FormFile(field)
	if err != nil {
		return nil
	}
	defer file.Close()
	content, _ := io.ReadAll(file) // it is in memory
	return content
}

// collectSignature shows a statement for signing, and takes the signature when that form comes back. It reports whether
// two officials have now signed. If not, it has answered the request, unless it returns an error of the form before.
func (v *visit) collectSignature(s statement) (complete bool, _ error) {
	if err := v.takeFirstSignature(s); err != nil {
		return false, err
	}
	carried := maps.Clone(v.r.PostForm)
	step, hash := len(s.document.Signatures), fmt.Sprintf("%x", [32]byte(s.document.Hash()))
	var err error
	switch shown := carried.Get("shown"); {
	case shown == "":
	case carried.Get("step") != strconv.Itoa(step): // the second official must not sign on the first one's screen
		v.redirect(s.form)
		return false, nil
	case shown != hash: // an office has learnt something since, and nobody signs what she has not seen
		err = mistake("sign.changed")
	default:
		if err = v.sign(s); err == nil && s.document.Complete() {
			return true, nil
		} else if err == nil {
			v.forgetAnswers() // or Back would show her the first entry
			v.redirect(s.form)
			return false, nil
		}
	}
	carried.Set("step", strconv.Itoa(step))
	carried.Set("shown", hash)
	carried.Del("passphrase")
	v.show(s.section, "sign", v.Say(s.kind+".signTitle"), struct {
		Facts         []line
		Warning, Form string
		Second        bool
		Carried       url.Values
	}{s.facts, v.Say(s.kind + ".warning"), s.form, step > 0, carried}, err)
	return false, nil
}

// brought returns the first signature if that has come from another machine. Each later form carries it, so that no slip
// loses it. A file that is no signature could be a key, and is never sent back.
func (v *visit) brought() (string, error) {
	if file := v.upload("brought"); file != nil {
		text, err := plaintext.ToUTF8(file)
		if v.r.PostForm.Del("first"); err != nil || !hasSignature.Match(text) {
			return "", &problem{Key: "sign.badFile", Detail: err}
		}
		v.r.PostForm.Set("first", string(text))
	}
	return v.r.PostFormValue("first"), nil
}

// remarkStart begins a paragraph before the document in a first signature's file. The commands pass over it, and write none.
const remarkStart = "entered with "

// cutRemark returns the remark in a first signature's file, if that has one, and the document.
func cutRemark(file string) (remark, document string) {
	file = strings.TrimLeft(strings.ReplaceAll(file, "\r\n", "\n"), " \n")
	if rest, found := strings.CutPrefix(file, remarkStart); found {
		remark, document, _ = strings.Cut(rest, "\n\n")
		return remark, document
	}
	return "", file
}

// takeFirstSignature prefers one that was brought from another machine.
func (v *visit) takeFirstSignature(s statement) error {
	brought, err := v.brought()
	if err != nil {
		return err
	}
	first := []byte(brought)
	if brought == "" {
		if first, err = os.ReadFile(v.signatureFile(s.name)); errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
	}
	remark, _ := cutRemark(string(first))
	switch err := setup.TakeSignatures(v.m, first, s.document); {
	case errors.Is(err, setup.ErrSaysOtherwise), remark != "" && remark != s.remark: // whose text would show the second official what to type
		return mistake(s.kind + ".differs")
	case err != nil:
		return &problem{Key: "sign.badFile", Detail: err}
	}
	return nil
}

// sign adds the signature of the key in the form, and keeps it if it is the first.
func (v *visit) sign(s statement) error {
	key, err := setup.OpenKey(v.upload("key"), func() (string, error) { return v.r.PostFormValue("passphrase"), nil })
	switch {
	case errors.Is(err, setup.ErrWrongPassphrase):
		return mistake("sign.wrongPassphrase").in("passphrase")
	case err != nil:
		return mistake("sign.noKey").in("key")
	}
	signers, before := setup.Signers{Keys: []sig.PrivateKey{key}}, len(s.document.Signatures)
	ctx, cancel := context.WithTimeout(v.r.Context(), boardWait)
	defer cancel()
	if board, err := v.Client.Board(ctx, s.document.Signers); err == nil { // or else only the manifest's officials can sign
		signers.Boards = append(signers.Boards, board.Board)
	}
	switch err := setup.SignDocuments(v.m, signers, "", s.document); {
	case errors.Is(err, record.ErrNotOfficial):
		return mistake("sign.notOfficial", "office", v.m.Offices[s.document.Signers].Name).in("key")
	case err != nil || s.document.Complete():
		return err
	case len(s.document.Signatures) == before:
		return mistake("sign.sameOfficial").in("key")
	}
	if err := os.MkdirAll(filepath.Dir(v.signatureFile(s.name)), 0o700); err != nil {
		return err
	}
	file := s.document.Encode()
	if s.remark != "" {
		file = append([]byte(remarkStart+s.remark+"\n\n"), file...)
	}
	return durable.Replace(v.signatureFile(s.name), durable.Secret, file)
}
