//go:build wasip1

package http

// Users cannot ask for this path, but a program may rewrite theirs, or route by a header. Only the host
// can send a header whose name begins with `Driftwood-`.
//
//driftwood:replace server.go
func (mux *ServeMux) ServeHTTP(w ResponseWriter, r *Request) {
	if r.URL != nil && r.URL.Path == "/.driftwood/state" && !r.Header.has("Driftwood-State") {
		NotFound(w, r)
		return
	}
	mux.stock_ServeHTTP(w, r)
}
