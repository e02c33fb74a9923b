package main

import (
	"fmt"
	"io"
	"net/http"
	"time"
)

// An event has the fields that OpenAI's have, since parsing those is much of an agent's work.
const event = `data: {"id":"chatcmpl-%029d","object":"chat.completion.chunk","created":1799539200,` +
	`"model":"gpt-4o-mini-2024-07-18","service_tier":"default","system_fingerprint":"fp_560af6e559",` +
	`"choices":[{"index":0,"delta":{"content":%q},"logprobs":null,"finish_reason":%s}],` +
	`"usage":null,"obfuscation":"Zq3vTk8w"}` + "\n\n"

// The model streams the answer to the try that a call's Lab-Origin header names.
type model struct{ book *record }

func (m model) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	io.Copy(io.Discard, r.Body)
	it := m.called(r.Header.Get("Lab-Origin"))
	if it == nil {
		http.Error(w, "no user has asked that", http.StatusBadRequest)
		return
	}
	w.Header().Set("Content-Type", "text/event-stream")
	began := now()
	for index := 0; index < it.length && r.Context().Err() == nil; index++ {
		// A token counts as written when it is due, so a stream that is pushed back shows as delay.
		due := began + float64(index)/it.perSecond
		if wait := due - now(); wait > 0 {
			w.(http.Flusher).Flush()
			time.Sleep(seconds(wait))
			m.book.Lock()
			m.book.Lag.add(due, now()-due)
			m.book.Unlock()
		}
		fmt.Fprintf(w, event, it.id, token(it.id, index, int64(due*1e6)), "null")
	}
	fmt.Fprintf(w, event+"data: [DONE]\n\n", it.id, "", `"stop"`)
}

func (m model) called(origin string) *try {
	var harness, id int
	m.book.Lock()
	defer m.book.Unlock()
	if _, err := fmt.Sscan(origin, &harness, &id); err != nil || id < 0 || id >= len(m.book.Tries) {
		return nil
	}
	m.book.Tries[id].Calls++
	return m.book.Tries[id]
}
