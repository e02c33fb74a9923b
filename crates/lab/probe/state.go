package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
)

// Whether it answers 503 when it is asked for its state.
var busy bool

// serveState hands over the count and the hoard. $STATE says how it goes wrong, if at all.
func serveState(w http.ResponseWriter, r *http.Request) {
	mode := os.Getenv("STATE")
	if mode == "unaware" {
		return
	}
	w.Header().Set("Driftwood-State", "1")
	switch {
	case r.Method == http.MethodGet && busy && !(mode == "heeds-pauses" && r.Header.Get("Driftwood-Paused") == "1"):
		w.WriteHeader(http.StatusServiceUnavailable)
	case r.Method == http.MethodGet:
		if note := os.Getenv("NOTE_AT_END"); note != "" {
			appendNote(note)
		}
		fmt.Fprintln(w, count)
		w.Write(bytes.Join(hoard, nil))
	case mode == "refuses":
		http.Error(w, "not today", http.StatusBadRequest)
	case mode == "traps":
		trap()
	default:
		if url := os.Getenv("FAIL_AFTER"); url != "" {
			// It gets no answer until it has taken over.
			go obey("poison "+url, nil)
		}
		if queue := os.Getenv("CONSUME_AFTER"); queue != "" {
			go func() {
				obey("dial "+queue, nil)
				obey("consume", nil)
			}()
		}
		fmt.Fscanln(r.Body, &count)
		rest, _ := io.ReadAll(r.Body)
		for ; len(rest) > 0; rest = rest[1<<20:] {
			hoard = append(hoard, rest[:1<<20])
		}
	}
}
