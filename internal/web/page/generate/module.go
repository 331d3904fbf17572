package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
)

// This file reads and writes the little of WebAssembly's binary format that the others need. Its input
// is what Go's linker has just written, so anything unexpected is a panic.

const (
	preambleSize             = 8
	codeSection, dataSection = 10, 11
)

// The instructions that are treated in a way of their own.
const (
	opBlock, opIf, opEnd                 = 0x02, 0x04, 0x0b
	opBranch, opBranchIf, opSwitch       = 0x0c, 0x0d, 0x0e
	opCall, opCallIndirect               = 0x10, 0x11
	opGetLocal, opSetLocal, opTeeLocal   = 0x20, 0x21, 0x22
	opSetGlobal                          = 0x24
	opFirstLoad, opLastStore             = 0x28, 0x3e
	opMemorySize                         = 0x3f
	opConst32, opConst64                 = 0x41, 0x42
	opConstFloat32, opConstFloat64       = 0x43, 0x44
	opPrefix, opCopyMemory, opFillMemory = 0xfc, 10, 11
)

type section struct {
	id      byte
	content []byte
}

func (s section) head() []byte { return binary.AppendUvarint([]byte{s.id}, uint64(len(s.content))) }

// A module is a WebAssembly file.
type module struct {
	preamble []byte
	sections []section
}

func parseModule(file []byte) *module {
	r := reader(file)
	m := &module{preamble: r.take(preambleSize)}
	for len(r) > 0 {
		m.sections = append(m.sections, section{id: r.take(1)[0], content: r.take(r.unsigned())})
	}
	return m
}

func (m *module) section(id byte) *section {
	return &m.sections[slices.IndexFunc(m.sections, func(s section) bool { return s.id == id })]
}

// memory returns the memory as it is at the start, up to its last byte that is set.
func (m *module) memory() (memory []byte) {
	r := reader(m.section(dataSection).content)
	for range r.unsigned() {
		r.expect(0, opConst32)
		address := r.signed()
		r.expect(opEnd)
		segment := r.take(r.unsigned())
		memory = append(memory, make([]byte, max(int(address)+len(segment)-len(memory), 0))...)
		copy(memory[address:], segment)
	}
	return memory
}

// setMemory writes the memory as one segment. The linker leaves out every run of zeros, and
// the addresses of its 80,000 segments take more room after compression than the zeros do.
func (m *module) setMemory(memory []byte) {
	const segments, address = 1, 0
	head := binary.AppendUvarint([]byte{segments, 0, opConst32, address, opEnd}, uint64(len(memory)))
	m.section(dataSection).content = slices.Concat(head, memory)
}

// A reader is the bytes that are yet to be read.
type reader []byte

func (r *reader) take(n int64) (taken []byte) {
	taken, *r = (*r)[:n], (*r)[n:]
	return taken
}

func (r *reader) expect(want ...byte) {
	if got := r.take(int64(len(want))); !slices.Equal(got, want) {
		panic(fmt.Sprintf("the module has %x in place of %x", got, want))
	}
}

// skipAll passes over some bytes as often as they follow each other, and returns how often that was.
func (r *reader) skipAll(some []byte) (count int64) {
	for ; bytes.HasPrefix(*r, some); count++ {
		r.take(int64(len(some)))
	}
	return count
}

// unsigned and signed read a number in LEB128.
func (r *reader) unsigned() int64 {
	value, size := binary.Uvarint(*r)
	r.take(int64(size))
	return int64(value)
}

func (r *reader) signed() int64 {
	first := r.take(1)[0]
	if first < 0x80 {
		return int64(int8(first<<1) >> 1)
	}
	return int64(first&0x7f) | r.signed()<<7
}

// instruction returns the next instruction, with its operands.
func (r *reader) instruction() reader {
	start := *r
	switch op := r.take(1)[0]; {
	case op == opSwitch:
		r.skipNumbers(r.unsigned() + 1)
	case op == opCallIndirect, opFirstLoad <= op && op <= opLastStore:
		r.skipNumbers(2)
	case opBlock <= op && op <= opIf, op == opBranch, op == opBranchIf, op == opCall,
		opGetLocal <= op && op <= opSetGlobal, opMemorySize <= op && op <= opConst64:
		r.skipNumbers(1)
	case op == opConstFloat32:
		r.take(4)
	case op == opConstFloat64:
		r.take(8)
	case op == opPrefix:
		r.skipNumbers(map[int64]int64{opCopyMemory: 2, opFillMemory: 1}[r.unsigned()])
	}
	return start[:len(start)-len(*r)]
}

func (r *reader) skipNumbers(n int64) {
	for range n {
		r.signed()
	}
}
