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

// ring counts an alarm, and prints its id and the time.
func ring(_ http.ResponseWriter, r *http.Request) {
	count++
	fmt.Println("rang", r.Header.Get("Driftwood-Alarm"), time.Now().UnixMilli())
}
