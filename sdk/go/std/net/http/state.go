//go:build wasip1

package http

import (
	"strings"
	"sync"
	_ "unsafe"
)

// Only the host can send a header whose name begins with `Driftwood-`. This one's name is put
// together at run time, so that only a program's own handler has it among its constants.
var stateHeader = strings.Replace("Driftwood_State", "_", "-", 1)

//go:linkname constants runtime.constants
func constants() string

// A handler must put that header in its answers, so a program that never spells it has none.
var mayServeState = sync.OnceValue(func() bool {
	text, dash := constants(), strings.IndexByte(stateHeader, '-')
	for ; len(text) >= len(stateHeader); text = text[1:] {
		if text[dash] == '-' && strings.EqualFold(text[:len(stateHeader)], stateHeader) {
			return true
		}
	}
	return false
})

// An upgrade that is refused for want of a handler must leave no trace in the program.
//
//driftwood:replace server.go
func (sh serverHandler) ServeHTTP(rw ResponseWriter, req *Request) {
	if req.Header.has(stateHeader) && !mayServeState() {
		NotFound(rw, req)
		return
	}
	sh.stock_ServeHTTP(rw, req)
}

// Users cannot ask for this path, but a program may rewrite theirs, or route by a header.
//
//driftwood:replace server.go
func (mux *ServeMux) ServeHTTP(w ResponseWriter, r *Request) {
	if r.URL != nil && r.URL.Path == "/.driftwood/state" && !r.Header.has(stateHeader) {
		NotFound(w, r)
		return
	}
	mux.stock_ServeHTTP(w, r)
}
