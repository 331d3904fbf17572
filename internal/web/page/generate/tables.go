package main

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"unicode"
)

// This file blanks the tables with which Go's runtime puts files, lines, inlined calls and arguments into
// a stack trace. No flag of the linker leaves them out, and they are a fifth of the compressed client.
// The runtime does without each of them, as it must for functions in assembly, and a trace still names
// the functions of this program. What the collector, defer and a failed check of bounds need is kept.

// knownLayout is the Go release whose runtime/symtab.go and runtime2.go the numbers below are from.
// Under any other the tables stay, and the client may then be over its limit.
const knownLayout = "go1.26"

var tablesMagic = []byte{0xf1, 0xff, 0xff, 0xff, 0, 0, 1, 8}

// The offsets of fields in runtime.pcHeader, runtime.moduledata and runtime._func.
const (
	headerFunctions, headerNames, headerUnits, headerPCTables, headerIndex = 8, 32, 40, 56, 64

	moduleFuncData = 40 * 8

	funcName                                  = 4
	funcStack, funcFile, funcLine, funcTables = 16, 20, 24, 28
	funcUnit, funcKind, funcDataCount         = 32, 40, 43
	funcSize                                  = 44
)

// A function lists its tables by address, and its other data, in the order of internal/abi's PCDATA and FUNCDATA.
const (
	tableInlined, tableLiveArguments              = 2, 3
	dataInlined, dataArguments, dataLiveArguments = 3, 5, 6

	noTable, noData = 0, 0xffffffff
)

type memory []byte

func (m memory) word(address int) int    { return int(binary.LittleEndian.Uint32(m[address:])) }
func (m memory) pointer(address int) int { return int(binary.LittleEndian.Uint64(m[address:])) }

// find returns the address of some bytes that the memory holds just once.
func (m memory) find(some []byte) int {
	if bytes.Count(m, some) != 1 {
		panic("the runtime's tables are not where they were expected")
	}
	return bytes.Index(m, some)
}

// A pool is a stretch of memory with items of no stated length, which functions share and name by their offsets.
type pool struct {
	memory
	start  int
	none   uint32       // the offset that names no item
	needed map[int]bool // by offset
}

// visit notes the item whose offset is at an address. Unless it is needed there, that offset is removed.
func (p *pool) visit(address int, needed bool) {
	offset := p.word(address)
	if uint32(offset) == p.none {
		return
	}
	p.needed[offset] = p.needed[offset] || needed
	if !needed {
		binary.LittleEndian.PutUint32(p.memory[address:], p.none)
	}
}

// sweep zeroes each item that no function needs. Nothing moves, so every address stays right.
func (p *pool) sweep() {
	offsets := slices.Sorted(maps.Keys(p.needed))
	for i, next := range offsets[1:] {
		if !p.needed[offsets[i]] {
			clear(p.memory[p.start+offsets[i] : p.start+next])
		}
	}
}

// keptName returns what an ordinary function keeps of its name. The runtime knows its own by the package alone, and
// leaves the unexported ones out of a trace. It knows those of package reflect by name. Any other is only ever printed, and may be empty.
func keptName(name []byte) []byte {
	const own = "runtime."
	if rest, found := bytes.CutPrefix(name, []byte(own)); found && !unicode.IsUpper(rune(rest[0])) {
		return name[:len(own)+1]
	}
	if slices.ContainsFunc([]string{"runtime", "internal/runtime/", "reflect.", "main."}, func(prefix string) bool { return bytes.HasPrefix(name, []byte(prefix)) }) {
		return name
	}
	return nil
}

func blankTraceTables(m memory) {
	header := m.find(tablesMagic)
	part := func(field int) int { return header + m.pointer(header+field) }
	module := m.find(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(header)), uint64(part(headerNames))))
	tables := pool{m, part(headerPCTables), noTable, map[int]bool{}}
	data := pool{m, m.pointer(module + moduleFuncData), noData, map[int]bool{}}
	index, names := part(headerIndex), m[part(headerNames):part(headerUnits)]
	keptNames := make([]byte, len(names))
	for i := range m.pointer(header + headerFunctions) {
		function := index + m.word(index+8*i+4)
		special := m[function+funcKind] != 0 // such as a wrapper, whose inlined calls recover must count
		nameAt := m.word(function + funcName)
		if name, _, _ := bytes.Cut(names[nameAt:], []byte{0}); special {
			copy(keptNames[nameAt:], name)
		} else {
			copy(keptNames[nameAt:], keptName(name))
		}
		tables.visit(function+funcStack, true)
		tables.visit(function+funcFile, false)
		tables.visit(function+funcLine, false)
		clear(m[function+funcUnit : function+funcKind]) // and its first line
		tableCount := m.word(function + funcTables)
		for n := range tableCount {
			tables.visit(function+funcSize+4*n, n != tableLiveArguments && (n != tableInlined || special))
		}
		for n := range int(m[function+funcDataCount]) {
			data.visit(function+funcSize+4*(tableCount+n), n != dataArguments && n != dataLiveArguments && (n != dataInlined || special))
		}
	}
	copy(names, keptNames)
	tables.sweep()
	data.sweep()
	clear(m[part(headerUnits):part(headerPCTables)]) // the names of files
}
