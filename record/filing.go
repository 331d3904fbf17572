package record

import (
	"bytes"
	"fmt"
	"strings"

	"referendum/federation"
	"referendum/wire"
)

// MaxFilingSize bounds a return or a certificate with all its signatures.
const MaxFilingSize = 8192 + maxBoardLine + maxStampLine

// A Filing is a return or a certificate, as officials handed it to an office.
type Filing struct {
	Return      *Return
	Certificate *Certificate
	Text        []byte // with the signatures
}

// Filing returns the return as it is signed so far.
func (r *Return) Filing() Filing { return Filing{Return: r, Text: r.Encode()} }

// Filing returns the certificate as it is signed so far.
func (c *Certificate) Filing() Filing { return Filing{Certificate: c, Text: c.Encode()} }

// Document returns what the officials signed.
func (f Filing) Document() *Document {
	if f.Return != nil {
		return &f.Return.Document
	}
	return &f.Certificate.Document
}

// Version1 reports whether the filing is of the version that releases up to 0.9.0 made.
func (f Filing) Version1() bool {
	if f.Return != nil {
		return f.Return.Version1
	}
	return f.Certificate.Version == 1
}

// Outdated reports whether an earlier release made the filing. Books can hold such filings, but offices take no more of them.
func (f Filing) Outdated() bool {
	return f.Version1() || f.Certificate != nil && f.Certificate.Version < CertificateVersion
}

func versioned(label string, version int) string { return fmt.Sprint(label, " v", version) }

func returnHeading(version1 bool) string {
	if version1 {
		return versioned(returnLabel, 1)
	}
	return versioned(returnLabel, 2)
}

// Address returns the office to which the filing is handed, and its referendum.
func (f Filing) Address() (office, referendum int) {
	if f.Return != nil {
		return f.Return.HandedTo, f.Return.Referendum
	}
	return f.Certificate.Office, f.Certificate.Referendum
}

// OpenFiling reads a filing, and checks that enough officials have signed it.
func OpenFiling(m *federation.Manifest, text []byte) (Filing, error) {
	f, err := TrustFiling(m, text)
	if err != nil {
		return Filing{}, err
	}
	return f, f.Document().openFiled(m, f.Text)
}

// TrustFiling is OpenFiling without a look at the signatures. The result has its own copy of the text.
func TrustFiling(m *federation.Manifest, text []byte) (f Filing, err error) {
	if len(text) > MaxFilingSize {
		return Filing{}, malformed("a return or certificate of %d bytes is over the limit of %d", len(text), MaxFilingSize)
	}
	p := &textParser{m: m, what: "return", rest: string(text)}
	if strings.HasPrefix(p.rest, certificateLabel) {
		p.what = "certificate"
		f.Certificate, err = readCertificate(p)
	} else {
		f.Return, err = readReturn(p)
	}
	if err != nil {
		return Filing{}, err
	}
	if !bytes.Equal(text[:len(text)-len(p.rest)], f.Document().body) {
		return Filing{}, malformed("%s: it is not in canonical form", p.what)
	}
	f.Text = bytes.Clone(text)
	return f, nil
}

// CheckSigned does what [TrustFiling] leaves out.
func (f Filing) CheckSigned(m *federation.Manifest) error {
	d := *f.Document()
	return d.openFiled(m, f.Text)
}

func (d *Document) openFiled(m *federation.Manifest, text []byte) error {
	if err := d.open(m, text); err != nil {
		return fmt.Errorf("%s: %w", d.purpose, err)
	}
	return nil
}

// AppendFiling appends a filing's text behind its length.
func AppendFiling(b []byte, f Filing) []byte { return wire.AppendBytes(b, f.Text) }

// ReadFilingText reads what AppendFiling wrote.
func ReadFilingText(r *wire.Reader) []byte { return r.Bytes(MaxFilingSize) }
