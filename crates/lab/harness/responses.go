package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// responseRequest asks OpenAI's Responses API for an answer that outlives its connection.
type responseRequest struct {
	Model      string        `json:"model"`
	Stream     bool          `json:"stream"`
	Background bool          `json:"background"`
	User       string        `json:"user"`
	Input      []chatMessage `json:"input"`
}

type responseEvent struct {
	Type     string `json:"type"`
	ItemID   string `json:"item_id"`
	Delta    string `json:"delta"`
	Response struct {
		Output []toolCall `json:"output"`
	} `json:"response"`
}

// relayResponse is relay for that API. It resumes nothing itself.
func (a *agent) relayResponse(answer io.Reader) (call *toolCall, err error) {
	finished := false
	lines := bufio.NewReader(answer)
	for {
		line, err := lines.ReadBytes('\n')
		if err == io.EOF {
			if !finished {
				a.alarm(errors.New("the model's answer was cut short, yet ended cleanly"))
			}
			return call, nil
		} else if err != nil {
			return nil, err
		}
		data, isData := bytes.CutPrefix(line, []byte("data: "))
		if !isData {
			continue
		}
		var event responseEvent
		if err := json.Unmarshal(data, &event); err != nil || finished {
			a.alarm(fmt.Errorf("the model's event %q is garbled, or follows the last", data))
		}
		switch event.Type {
		case "response.output_text.delta":
			a.mu.Lock()
			a.send(body{Delta: &delta{event.ItemID, a.progress.Events, event.Delta}})
			a.progress.Events++
			a.mu.Unlock()
		case "response.completed":
			finished = true
			if len(event.Response.Output) > 0 {
				call = &event.Response.Output[0]
			}
		}
	}
}
