// Package plaintext reads the small files that people save from a text editor.
package plaintext

import (
	"bytes"
	"fmt"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ToUTF8 reads UTF-8, or the UTF-16 with a byte-order mark that Windows saves.
func ToUTF8(file []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), file)
	if at := bytes.IndexAny(text, "\x00\ufffd"); at >= 0 {
		return nil, fmt.Errorf("line %d is not UTF-8 text: save the file as UTF-8", 1+bytes.Count(text[:at], []byte("\n")))
	}
	return text, err
}
