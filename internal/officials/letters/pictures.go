package letters

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"html/template"
	"image"
	"image/color"
	"image/png"

	"github.com/boombuler/barcode/code128"
	qr "github.com/piglig/go-qr"
)

// QR returns an image of the voting page's address. It must not hold the code, because a
// browser keeps every address in its history. So all letters have the same.
func (l *Letter) QR() template.URL { return l.qr }

func drawQR(page string) (template.URL, error) {
	const margin, pixels = 4, 4 // modules around the symbol, and pixels across a module
	symbol, err := qr.EncodeText(page, qr.Medium)
	if err != nil {
		return "", err
	}
	side := (symbol.Size() + 2*margin) * pixels
	picture := image.NewPaletted(image.Rect(0, 0, side, side), color.Palette{color.White, color.Black})
	for i := range picture.Pix {
		if symbol.Module(i%side/pixels-margin, i/side/pixels-margin) {
			picture.Pix[i] = 1
		}
	}
	var file bytes.Buffer
	err = png.Encode(&file, picture)
	return template.URL("data:image/png;base64," + base64.StdEncoding.EncodeToString(file.Bytes())), err
}

// Barcode returns the card's number in Code 128, as an SVG element that fills any width and height.
// It is one thick line whose dashes are the bars, which takes a third of the bytes of a path.
func (l *Letter) Barcode() (template.HTML, error) {
	const quietZone = 10 // modules on each side
	symbol, err := code128.Encode(l.Card)
	if err != nil {
		return "", err
	}
	modules := symbol.Bounds().Dx()
	widths, width, shade := make([]byte, 0, 2*modules), byte(0), symbol.At(0, 0)
	for x := range modules {
		if next := symbol.At(x, 0); next != shade {
			widths, width, shade = append(widths, '0'+width, ' '), 0, next // no bar or gap is wider than four
		}
		width++
	}
	return template.HTML(fmt.Sprintf(`<svg viewBox="-%d -.5 %d 1" preserveAspectRatio="none"><path d="M0 0H%d" stroke="#000" stroke-dasharray="%s%d"/></svg>`,
		quietZone, modules+2*quietZone, modules, widths, width)), nil
}
