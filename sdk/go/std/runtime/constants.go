//go:build wasip1

package runtime

import "unsafe"

// constants returns the program's read-only data, which has all the strings of its text.
//
//go:linkname constants
func constants() string {
	start, end := firstmoduledata.types, firstmoduledata.etypes
	return unsafe.String((*byte)(unsafe.Pointer(start)), end-start)
}
