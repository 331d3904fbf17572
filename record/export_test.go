package record

// CertifyAs returns the certificate that an earlier release made.
func (b *Book) CertifyAs(version int, seal *SignedSeal) (*Certificate, error) {
	return b.certify(seal, Certificate{Version: version})
}
