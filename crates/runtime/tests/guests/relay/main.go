// Asks a model on each user's behalf, and relays its answer event by event.
package main

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"os"
	"strings"
)

var model = cmp.Or(os.Getenv("MODEL_URL"), "http://model")

type event struct {
	Choices []struct {
		Delta struct{ Content string }
	}
}

func relay(w http.ResponseWriter, r *http.Request) error {
	question := strings.NewReader(`{"stream": true}`)
	request, err := http.NewRequestWithContext(r.Context(), "POST", model+"/v1/chat", question)
	if err != nil {
		return err
	}
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	lines := bufio.NewScanner(answer.Body)
	for lines.Scan() {
		if data, ok := bytes.CutPrefix(lines.Bytes(), []byte("data: ")); ok {
			var event event
			if err := json.Unmarshal(data, &event); err != nil {
				return err
			}
			fmt.Fprintln(w, event.Choices[0].Delta.Content)
			w.(http.Flusher).Flush()
		}
	}
	return lines.Err()
}

func main() {
	log.Fatal(http.ListenAndServe("localhost:8080", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := relay(w, r); err != nil {
			log.Print(err)
		}
	})))
}
