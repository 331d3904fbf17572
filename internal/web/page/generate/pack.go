package main

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// This file rearranges a module so that it compresses a fifth better, and site/unpack.js restores it byte for byte.
//
// Go's code is the same few sequences over and over, broken up by numbers that hardly ever repeat. Each such
// number goes to the list of its kind, and leaves a mark behind.
//
//	packed = size of the module ‖ size of each list ‖ the lists ‖ the module with marks
//
// Sizes and the lists' numbers are varints of package binary, with signs.

// A kind is a sort of number.
type kind byte

// unpack.js has the same list.
const (
	returnAddress kind = iota // of a call, which Go pushes itself
	jumpTarget                // the block of its function that a jump goes to
	largeConstant             // mostly an address
	callee                    // which the linker spells with a sign, like the three above
	switchTargets             // the whole table through which every jump of a function goes
	jumpDepth                 // how far a jump is from that table
	blocks                    // how many begin at once
	local                     // a variable, other than the two that every function has
	offset                    // of a load or a store, or the size of a function
	literal                   // is no number, and comes before a byte of the module that looks like a mark
	kinds
)

// relative reports whether numbers are listed as differences.
func (k kind) relative() bool { return k == returnAddress || k == jumpTarget || k == jumpDepth }

// firstMark is that of the first kind. The instructions with these bytes convert to floating point, which is rare.
const firstMark = 0xb1

// Go's linker numbers its functions from this one on, and an address has the function above its lowest 16 bits.
const firstFunction = 0x1000

type packer struct {
	marked []byte
	lists  [kinds][]byte
	last   [kinds]int64
}

func pack(m *module) []byte {
	var p packer
	p.copy(m.preamble)
	size := len(m.preamble)
	for _, s := range m.sections {
		head := s.head()
		size += len(head) + len(s.content)
		p.copy(head)
		if s.id == codeSection {
			p.code(s.content)
		} else {
			p.copy(s.content)
		}
	}
	sizes := binary.AppendVarint(nil, int64(size))
	for _, list := range p.lists {
		sizes = binary.AppendVarint(sizes, int64(len(list)))
	}
	return slices.Concat(sizes, slices.Concat(p.lists[:]...), p.marked)
}

func (p *packer) copy(some []byte) {
	for _, b := range some {
		if b >= firstMark && b < firstMark+byte(kinds) {
			p.marked = append(p.marked, firstMark+byte(literal))
		}
		p.marked = append(p.marked, b)
	}
}

// copyNumber copies one as it is spelt, and returns it.
func (p *packer) copyNumber(r *reader) int64 {
	start := *r
	number := r.unsigned()
	p.copy(start[:len(start)-len(*r)])
	return number
}

func (p *packer) list(k kind, number int64) {
	p.marked = append(p.marked, firstMark+byte(k))
	p.lists[k] = binary.AppendVarint(p.lists[k], number-p.last[k])
	if k.relative() {
		p.last[k] = number
	}
}

var emptyBlock = []byte{opBlock, 0x40}

func (p *packer) code(r reader) {
	for function := range p.copyNumber(&r) {
		body := reader(r.take(r.unsigned()))
		p.list(offset, int64(len(body)))
		for range 2 * p.copyNumber(&body) { // its local variables
			p.copyNumber(&body)
		}
		for len(body) > 0 {
			if count := body.skipAll(emptyBlock); count > 0 {
				p.list(blocks, count)
			}
			instruction := body.instruction()
			p.instruction(instruction, body, firstFunction+function)
		}
	}
}

func (p *packer) switchTable(r reader) {
	count, last := r.unsigned(), int64(0)
	p.list(switchTargets, count)
	for range count + 1 { // the last is the default
		target := r.unsigned()
		p.lists[switchTargets], last = binary.AppendVarint(p.lists[switchTargets], target-last), target
	}
}

// jump follows the number of the block to which it leads.
var jump = []byte{opSetLocal, 0, opBranch}

func (p *packer) instruction(whole, following reader, function int64) {
	op, operands := whole[0], whole[1:]
	p.copy(whole[:1])
	switch {
	case op == opCall:
		p.list(callee, operands.unsigned())
	case op == opSwitch:
		p.switchTable(operands)
	case (op == opBranch || op == opBranchIf) && operands[0] > 1:
		p.list(jumpDepth, operands.unsigned())
	case op == opConst32 && bytes.HasPrefix(following, jump):
		p.list(jumpTarget, operands.signed())
	case op == opConst64:
		p.constant(operands, function)
	case opGetLocal <= op && op <= opTeeLocal && operands[0] > 1:
		p.list(local, operands.unsigned())
	case opFirstLoad <= op && op <= opLastStore:
		p.copyNumber(&operands)
		p.list(offset, operands.unsigned())
	default:
		p.copy(operands)
	}
}

// constant lists only numbers whose double a script's 32-bit operators can take.
func (p *packer) constant(spelt reader, function int64) {
	r := spelt
	switch number := r.signed(); {
	case number < 1<<13 || number >= 1<<30:
		p.copy(spelt)
	case number>>16 == function:
		p.list(returnAddress, number)
	default:
		p.list(largeConstant, number)
	}
}
