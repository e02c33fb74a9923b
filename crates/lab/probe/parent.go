package main

import (
	"fmt"
	"io"
	"net/http"
)

// obeyParent carries out the command in the query's `do`. Its answer begins with the count, which it raises.
func obeyParent(w http.ResponseWriter, r *http.Request) {
	io.Copy(io.Discard, r.Body)
	fmt.Fprint(w, obey("count", r.Header), ": ", obey(r.URL.Query().Get("do"), r.Header))
}
