package residents

import (
	"bytes"
	"encoding/xml"
	"math"
	"path"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

// exactBelow bounds the numbers of which a spreadsheet, and the library too, keeps every digit.
const exactBelow = 1e15

// A doubt is a cell that the library reads as something that it is not.
type doubt struct {
	line, column int32 // from 1
	unworked     bool  // a formula with no stored value, which reads as empty; otherwise a number that is rounded
}

// doubts collects them from the tokens of a workbook's parts.
type doubts struct {
	count  int
	byPart map[string][]doubt // in the order of the rows
	links  map[string]string  // the id of each sheet's link, by the sheet's name in lower case
	parts  map[string]string  // what each link of the workbook leads to

	part         string
	line, column int
	cell         openCell
}

type openCell struct {
	kind                            string
	formula, inValue, value, filled bool
}

func newDoubts() *doubts {
	return &doubts{byPart: map[string][]doubt{}, links: map[string]string{}, parts: map[string]string{}}
}

func partKey(name string) string { return strings.ToLower(path.Base(name)) }

func (d *doubts) of(sheet string) []doubt { return d.byPart[d.parts[d.links[strings.ToLower(sheet)]]] }

func (d *doubts) begin(part string) { d.part, d.line = partKey(part), 0 }

func (d *doubts) take(token xml.Token) {
	switch t := token.(type) {
	case xml.StartElement:
		d.start(t)
	case xml.CharData:
		text := bytes.TrimSpace(t)
		if !d.cell.inValue || len(text) == 0 {
			return
		}
		if d.cell.filled = true; d.cell.kind == "" || d.cell.kind == "n" {
			if number, _ := strconv.ParseFloat(string(text), 64); math.Abs(number) >= exactBelow {
				d.add(false)
			}
		}
	case xml.EndElement:
		// A formula may well give the empty text, and then it has that kind and an empty value.
		if c := d.cell; t.Name.Local == "c" && c.formula && !c.filled && (c.kind != "str" || !c.value) {
			d.add(true)
		}
		d.cell.inValue = false
	}
}

func (d *doubts) start(t xml.StartElement) {
	switch t.Name.Local {
	case "sheet":
		d.links[strings.ToLower(attribute(t, "name"))] = attribute(t, "id")
	case "Relationship":
		if strings.HasPrefix(d.part, "workbook") {
			d.parts[attribute(t, "Id")] = partKey(attribute(t, "Target"))
		}
	case "row":
		d.line, d.column = d.line+1, 0
		if line, err := strconv.Atoi(attribute(t, "r")); err == nil {
			d.line = line
		}
	case "c":
		d.column, d.cell = d.column+1, openCell{kind: attribute(t, "t")}
		if column, _, err := excelize.CellNameToCoordinates(attribute(t, "r")); err == nil {
			d.column = column
		}
	case "f":
		d.cell.formula = true
	case "v", "t":
		d.cell.inValue, d.cell.value = true, true
	}
}

func (d *doubts) add(unworked bool) {
	d.count++
	d.byPart[d.part] = append(d.byPart[d.part], doubt{int32(d.line), int32(d.column), unworked})
}

func attribute(element xml.StartElement, name string) string {
	for _, a := range element.Attr {
		if a.Name.Local == name {
			return a.Value
		}
	}
	return ""
}
