package residents

import (
	"archive/zip"
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strconv"
	"strings"
)

// The limits on what a workbook unpacks to. They leave room for a full sheet of a million rows.
const (
	maxUnzippedBytes = 1 << 30
	// The library keeps sheets and shared strings on disk from streamedBytes on, and all else in memory.
	streamedBytes = 16 << 20
	maxHeldBytes  = 96 << 20

	maxNesting     = 64
	maxRecordBytes = 128 << 10 // of one row, one shared string or any other tag
	maxRowCells    = 1024
	maxStrings     = 6 << 20
	maxElements    = 1 << 19 // outside the rows and the shared strings
)

// checkParts reads every part of a workbook to its end, before the library sees it. The library
// takes damage for the end of the data, which would leave residents out in silence, and it
// builds in memory whatever a small file unpacks to.
func checkParts(zipped []byte) (*doubts, error) {
	parts, err := zip.NewReader(bytes.NewReader(zipped), int64(len(zipped)))
	if err != nil {
		return nil, err
	}
	var all, held uint64
	for _, part := range parts.File {
		size := min(part.UncompressedSize64, maxUnzippedBytes+1)
		name := strings.ToLower(part.Name)
		if all += size; size <= streamedBytes || !strings.HasPrefix(name, "xl/worksheets/sheet") && name != "xl/sharedstrings.xml" {
			held += size
		}
	}
	if all > maxUnzippedBytes || held > maxHeldBytes {
		return nil, errors.New("it unpacks to far more than a list of residents needs")
	}
	c := partCounts{doubts: newDoubts()}
	for _, part := range parts.File {
		// The custom parts hold no cells, but queries and the like, in any encoding.
		if name := strings.ToLower(part.Name); path.Ext(name) != ".xml" && path.Ext(name) != ".rels" || path.Dir(name) == "customxml" {
			continue
		}
		if err := c.read(part); err != nil {
			return nil, fmt.Errorf("its part %.100q is damaged or too large: %w", part.Name, err)
		}
	}
	if c.stringsUsed > c.strings {
		return nil, fmt.Errorf("it is damaged: its cells use %d shared strings, and it has %d", c.stringsUsed, c.strings)
	}
	return c.doubts, nil
}

// partCounts are what the parts of one workbook hold so far.
type partCounts struct {
	elements, strings, stringsUsed int
	doubts                         *doubts

	open      []string // the elements around the place that is being read
	cells     int      // of the open row
	usesTable bool     // the open cell names a shared string
}

func (c *partCounts) read(part *zip.File) error {
	text, err := part.Open()
	if err != nil {
		return err
	}
	defer text.Close()
	c.doubts.begin(part.Name)
	quota := &io.LimitedReader{R: text}
	for decoder := xml.NewDecoder(quota); ; {
		if !c.inRecord() {
			quota.N = maxRecordBytes
		}
		token, err := decoder.RawToken()
		switch {
		case quota.N == 0:
			return fmt.Errorf("a row or a text is longer than %d bytes", maxRecordBytes)
		case errors.Is(err, io.EOF) && len(c.open) == 0:
			return nil
		case errors.Is(err, io.EOF):
			return io.ErrUnexpectedEOF
		case err != nil:
			return err
		}
		if err := c.take(token); err != nil {
			return err
		}
		if c.doubts.take(token); c.doubts.count > maxStrings {
			return errTooMuch
		}
	}
}

var errTooMuch = errors.New("it has far more in it than a list of residents needs")

// inRecord reports whether the place lies in a row of a sheet or in a shared string.
func (c *partCounts) inRecord() bool {
	return len(c.open) >= 3 && c.open[1] == "sheetData" && c.open[2] == "row" || len(c.open) >= 2 && c.open[0] == "sst" && c.open[1] == "si"
}

func (c *partCounts) take(token xml.Token) error {
	switch t := token.(type) {
	case xml.StartElement:
		return c.start(t)
	case xml.EndElement:
		if len(c.open) == 0 || c.open[len(c.open)-1] != t.Name.Local {
			return fmt.Errorf("the tag %.40q is closed, but not open", t.Name.Local)
		}
		c.open = c.open[:len(c.open)-1]
	case xml.CharData:
		if c.usesTable && len(c.open) > 0 && c.open[len(c.open)-1] == "v" {
			index, err := strconv.ParseUint(string(bytes.TrimSpace(t)), 10, 31)
			c.stringsUsed = max(c.stringsUsed, int(index)+1)
			return err
		}
	}
	return nil
}

func (c *partCounts) start(t xml.StartElement) error {
	c.open = append(c.open, t.Name.Local)
	switch {
	case !c.inRecord():
		c.elements++
	case t.Name.Local == "si":
		c.strings++
	case t.Name.Local == "row":
		c.cells = 0
	case t.Name.Local == "c":
		c.usesTable = slices.Contains(t.Attr, xml.Attr{Name: xml.Name{Local: "t"}, Value: "s"})
	case t.Name.Local == "v":
		c.cells++
	}
	if len(c.open) > maxNesting || c.elements > maxElements || c.strings > maxStrings || c.cells > maxRowCells {
		return errTooMuch
	}
	return nil
}
