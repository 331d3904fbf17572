//go:build !linux

package main

// concealArguments does nothing here. Standard input keeps a code and choices out of the list of processes.
func concealArguments() {}
