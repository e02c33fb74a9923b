package main

import (
	"fmt"
	"net/http"
	"os"
	"time"
)

// setFirstAlarm sets the alarm "first" to $ALARM before the program listens, unless it is set already.
func setFirstAlarm() {
	const url = "http://self.driftwood/alarms/first"
	if setting := os.Getenv("ALARM"); setting != "" {
		if found, err := http.Get(url); err == nil && found.StatusCode == http.StatusNotFound {
			send(http.MethodPut, url, setting, "")
		}
	}
}

// setAlarms carries out "COUNT FIRST_MS STEP_MS". Each alarm's id is its time.
func setAlarms(argument string) error {
	var number, at, step int64
	fmt.Sscan(argument, &number, &at, &step)
	for ; number > 0; number, at = number-1, at+step {
		setting := fmt.Sprintf(`{"at": %q, "path": "/ring"}`, time.UnixMilli(at).Format(time.RFC3339Nano))
		if _, err := send(http.MethodPut, fmt.Sprint("http://self.driftwood/alarms/", at), setting, ""); err != nil {
			return err
		}
	}
	return nil
}

// ring counts an alarm, and prints its id and the time.
func ring(_ http.ResponseWriter, r *http.Request) {
	count++
	fmt.Println("rang", r.Header.Get("Driftwood-Alarm"), time.Now().UnixMilli())
	dieIfFatal()
}

// dieIfFatal ends a program that has $FATAL set.
func dieIfFatal() {
	if os.Getenv("FATAL") != "" {
		os.Exit(3)
	}
}
