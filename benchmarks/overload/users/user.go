package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

type user struct {
	group     *group
	url       string
	weight    float64
	isPatient bool
	socket    *socket
}

// A wrongAnswer breaks a promise, whatever the load.
type wrongAnswer string

func (w wrongAnswer) Error() string { return "wrong: " + string(w) }

// ask tries until it has an answer, has no tries left, or the group has been stopped.
func (u *user) ask(tokens int) {
	g, asked := u.group, now()
	for attempt := 1; ; attempt++ {
		it := g.book.open(try{Group: g.Name, Attempt: attempt, Asked: asked, length: tokens, perSecond: g.TokensPerSecond})
		outcome, pause := u.try(it)
		g.book.close(it, outcome)
		if outcome == "done" || attempt == g.Tries || g.isStopped() {
			return
		}
		time.Sleep(seconds(pause + rand.Float64()/2))
	}
}

// try also returns how many seconds the user was told to wait.
func (u *user) try(it *try) (outcome string, pause float64) {
	ctx, hangUp := context.WithCancel(context.Background())
	defer hangUp()
	if !u.isPatient {
		whole := float64(it.length) / it.perSecond
		defer time.AfterFunc(seconds(u.group.Patience+whole), hangUp).Stop()
		defer time.AfterFunc(seconds(u.group.Patience), func() {
			u.group.book.Lock()
			defer u.group.book.Unlock()
			if it.Tokens == 0 {
				hangUp()
			}
		}).Stop()
	}
	next, err := u.send(ctx, it)
	if err == nil {
		err = u.read(next, it)
	}
	if err == nil {
		return "done", 0
	}
	u.disconnect()
	if refused, ok := errors.AsType[refusal](err); ok {
		return "refused", refused.retryAfter
	} else if wrong, ok := errors.AsType[wrongAnswer](err); ok {
		return wrong.Error(), 0
	} else if ctx.Err() != nil {
		return "hung up", 0
	}
	return "broken: " + err.Error(), 0
}

// read checks an answer. It passes over what is left of those on which this user hung up.
func (u *user) read(next nextMessage, it *try) error {
	end, last := fmt.Appendf(nil, `"done":{"turn":%d`, it.id), 0.0
	for {
		message, err := next()
		if err != nil {
			return err
		}
		if _, rest, isToken := bytes.Cut(message, []byte(`"text":"`)); isToken {
			text, _, _ := bytes.Cut(rest, []byte(`"`))
			if err := u.take(string(text), it, &last); err != nil {
				return err
			}
		} else if bytes.Contains(message, []byte(`"alarm"`)) {
			return wrongAnswer(message)
		} else if _, rest, isEnd := bytes.Cut(message, end); isEnd && bytes.HasPrefix(rest, []byte(",")) {
			return fmt.Errorf("the agent says %s", rest)
		} else if isEnd && bytes.HasPrefix(rest, []byte("}")) {
			if it.Tokens != it.length {
				return wrongAnswer(fmt.Sprintf("%d tokens of %d", it.Tokens, it.length))
			}
			return nil
		}
	}
}

func (u *user) take(text string, it *try, last *float64) error {
	at, words := now(), strings.Fields(text)
	if len(words) != 4 {
		return wrongAnswer("the token " + text)
	}
	if id, err := strconv.Atoi(words[0]); err == nil && id < it.id {
		return nil
	}
	written, _ := strconv.ParseInt(words[2], 10, 64)
	if text != token(it.id, it.Tokens, written) {
		return wrongAnswer(fmt.Sprintf("%q in place of token %d of try %d", text, it.Tokens, it.id))
	}
	book := u.group.book
	book.Lock()
	defer book.Unlock()
	it.Late = max(it.Late, at-it.Start-float64(it.Tokens)/it.perSecond)
	if it.Tokens > 0 {
		it.Silence = max(it.Silence, at-*last)
	}
	it.Tokens, *last = it.Tokens+1, at
	book.Delays[it.Group].add(at, at-float64(written)/1e6)
	return nil
}
