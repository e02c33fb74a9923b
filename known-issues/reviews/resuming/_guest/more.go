package main

import (
	"fmt"
	"io"
	"net/http"
	"time"
)

var notes = map[string]int{}

func init() {
	pause := func(r *http.Request, name string) { time.Sleep(time.Duration(number(r, name)) * time.Millisecond) }
	http.HandleFunc("/notes", func(w http.ResponseWriter, r *http.Request) {
		for note, count := range notes {
			fmt.Fprintln(w, count, note)
		}
	})
	// Reads an upload after `wait` ms, pausing `ms` ms after each piece. With `early` it first answers 202.
	http.HandleFunc("/take", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("early") {
			http.NewResponseController(w).EnableFullDuplex()
			w.Header().Set("Content-Length", "0")
			w.WriteHeader(202)
			w.(http.Flusher).Flush()
		}
		pause(r, "wait")
		piece, total, wrong := make([]byte, 16<<10), 0, 0
		for {
			count, err := r.Body.Read(piece)
			for i := range count {
				if piece[i] != byte((total+i)%251) {
					wrong++
				}
			}
			total += count
			if err != nil {
				notes[fmt.Sprint("upload ", r.URL.Query().Get("id"), " ", total, " ", wrong, " ", err)]++
				return
			}
			pause(r, "ms")
		}
	})
	// `n` pieces of 25,100 bytes.
	http.HandleFunc("/give", func(w http.ResponseWriter, r *http.Request) {
		piece := make([]byte, 25100)
		for i := range piece {
			piece[i] = byte(i % 251)
		}
		for range number(r, "n") {
			if _, err := w.Write(piece); err != nil {
				return
			}
			pause(r, "ms")
		}
	})
	http.HandleFunc("/work", func(w http.ResponseWriter, r *http.Request) { pause(r, "ms"); fmt.Fprint(w, "worked") })
	// In the background, after `wait` ms, makes `n` requests in turn, each with a timeout of `timeout` ms.
	http.HandleFunc("/call", func(w http.ResponseWriter, r *http.Request) {
		go func() {
			pause(r, "wait")
			for range number(r, "n") {
				request, _ := http.NewRequest(r.URL.Query().Get("method"), r.URL.Query().Get("url"), nil)
				answer, err := (&http.Client{Timeout: time.Duration(number(r, "timeout")) * time.Millisecond}).Do(request)
				if err != nil {
					notes[err.Error()]++
					continue
				}
				body, err := io.ReadAll(answer.Body)
				answer.Body.Close()
				notes[fmt.Sprintf("%d %.70q %v", answer.StatusCode, body, err)]++
			}
			notes["done"]++
		}()
	})
}
