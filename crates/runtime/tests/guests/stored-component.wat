;; Relays a model's answer to a user, waits for a timer, and then tells the user what is in a file.
;; It is stored half-way through the answer, 50 calls deep. See ../runtime/stored/component.rs.
(component
  (import "wasi:io/poll@0.2.0" (instance $poll
    (export "pollable" (type $pollable (sub resource)))
    (export "[method]pollable.block" (func (param "self" (borrow $pollable))))))
  (alias export $poll "pollable" (type $pollable))
  (import "wasi:clocks/monotonic-clock@0.2.0" (instance $clock
    (export "pollable" (type $p (eq $pollable)))
    (export "subscribe-duration" (func (param "when" u64) (result (own $p))))))
  (import "wasi:random/random@0.2.0" (instance $random
    (export "get-random-u64" (func (result u64)))))
  (import "wasi:filesystem/types@0.2.0" (instance $files
    (export "descriptor" (type $d (sub resource)))
    (export "[method]descriptor.open-at" (func (param "self" (borrow $d)) (param "how" u8)
      (param "path" string) (param "open" u8) (param "flags" u8) (result (result (own $d)))))
    (export "[method]descriptor.write" (func (param "self" (borrow $d)) (param "bytes" (list u8))
      (param "at" u64) (result (result u64))))
    (export "[method]descriptor.read" (func (param "self" (borrow $d)) (param "length" u64)
      (param "at" u64) (result (result (tuple (list u8) bool)))))))
  (alias export $files "descriptor" (type $descriptor))
  (import "wasi:filesystem/preopens@0.2.0" (instance $preopens
    (export "descriptor" (type $d (eq $descriptor)))
    (export "get-directories" (func (result (list (tuple (own $d) string)))))))
  (import "driftwood:host/ingress@0.1.0" (instance $ingress
    (export "accept" (func (result (option u32))))
    (export "write" (func (param "to" u32) (param "bytes" (list u8)) (result (result bool))))))
  (import "driftwood:host/fetch@0.1.0" (instance $fetch
    (export "send" (func (param "method" string) (param "target" (tuple bool string string))
      (param "headers" (list (tuple string string))) (param "body" (list u8))
      (result (result u32 (error string)))))
    (export "head" (func (param "answer" u32)
      (result (result (tuple u16 string (list (tuple string string))) (error string)))))
    (export "read" (func (param "answer" u32) (result (result (option (list u8)) (error string)))))))

  (core module $libc
    (memory (export "memory") 1)
    (global $next (mut i32) (i32.const 1024))
    (func (export "realloc") (param i32 i32 i32 i32) (result i32)
      (global.get $next)
      (global.set $next (i32.add (global.get $next) (i32.const 256)))))
  (core instance $libc (instantiate $libc))
  (alias core export $libc "memory" (core memory $memory))
  (alias core export $libc "realloc" (core func $realloc))

  (core func $block (canon lower (func $poll "[method]pollable.block")))
  (core func $timer (canon lower (func $clock "subscribe-duration")))
  (core func $random (canon lower (func $random "get-random-u64")))
  (core func $drop (canon resource.drop $descriptor))
  (core func $open (canon lower (func $files "[method]descriptor.open-at") (memory $memory)))
  (core func $store (canon lower (func $files "[method]descriptor.write") (memory $memory)))
  (core func $load
    (canon lower (func $files "[method]descriptor.read") (memory $memory) (realloc $realloc)))
  (core func $roots
    (canon lower (func $preopens "get-directories") (memory $memory) (realloc $realloc)))
  (core func $accept (canon lower (func $ingress "accept") (memory $memory)))
  (core func $tell (canon lower (func $ingress "write") (memory $memory)))
  (core func $send (canon lower (func $fetch "send") (memory $memory) (realloc $realloc)))
  (core func $head (canon lower (func $fetch "head") (memory $memory) (realloc $realloc)))
  (core func $read (canon lower (func $fetch "read") (memory $memory) (realloc $realloc)))

  (core module $main
    (import "libc" "memory" (memory 1))
    (import "" "block" (func $block (param i32)))
    (import "" "timer" (func $timer (param i64) (result i32)))
    (import "" "random" (func $random (result i64)))
    (import "" "drop" (func $drop (param i32)))
    (import "" "open" (func $open (param i32 i32 i32 i32 i32 i32 i32)))
    (import "" "store" (func $store (param i32 i32 i32 i64 i32)))
    (import "" "load" (func $load (param i32 i64 i64 i32)))
    (import "" "roots" (func $roots (param i32)))
    (import "" "accept" (func $accept (param i32)))
    (import "" "tell" (func $tell (param i32 i32 i32 i32)))
    (import "" "send" (func $send (param i32 i32 i32 i32 i32 i32 i32 i32 i32 i32 i32 i32)))
    (import "" "head" (func $head (param i32 i32)))
    (import "" "read" (func $read (param i32 i32)))

    ;; Results go to address 0.
    (data (i32.const 100) "POST")
    (data (i32.const 110) "model")
    (data (i32.const 120) "/v1")
    (data (i32.const 130) "tmp/note")
    (data (i32.const 140) ", and a note")

    (func $ask (result i32)
      (call $send (i32.const 100) (i32.const 4)
        (i32.const 0) (i32.const 110) (i32.const 5) (i32.const 120) (i32.const 3)
        (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 0))
      (i32.load (i32.const 4)))

    (func $relay (param $answer i32) (param $user i32)
      (call $head (local.get $answer) (i32.const 0))
      (loop $next
        (call $read (local.get $answer) (i32.const 0))
        (br_if 1 (i32.eqz (i32.load8_u (i32.const 4))))
        (call $tell (local.get $user) (i32.load (i32.const 8)) (i32.load (i32.const 12)) (i32.const 0))
        (br $next)))

    (func $converse (local $root i32) (local $file i32) (local $user i32) (local $timer i32)
      (local $first i32) (local $second i32)
      (drop (call $random))
      (call $roots (i32.const 0))
      (local.set $root (i32.load (i32.load (i32.const 0))))
      (call $open (local.get $root) (i32.const 0) (i32.const 130) (i32.const 8)
        (i32.const 1) (i32.const 3) (i32.const 0))
      (local.set $file (i32.load (i32.const 4)))
      (call $store (local.get $file) (i32.const 140) (i32.const 12) (i64.const 0) (i32.const 0))
      (call $accept (i32.const 0))
      (local.set $user (i32.load (i32.const 4)))
      (local.set $timer (call $timer (i64.const 60_000_000_000)))
      (local.set $first (call $ask))
      (local.set $second (call $ask))
      (call $drop (local.get $root))

      (call $relay (local.get $first) (local.get $user))
      (call $relay (local.get $second) (local.get $user))
      (call $block (local.get $timer))
      (call $load (local.get $file) (i64.const 100) (i64.const 0) (i32.const 0))
      (call $tell (local.get $user) (i32.load (i32.const 4)) (i32.load (i32.const 8)) (i32.const 0)))

    (func $sum (param $n i32) (result i32)
      (if (i32.eqz (local.get $n)) (then (call $converse) (return (i32.const 0))))
      (i32.add (local.get $n) (call $sum (i32.sub (local.get $n) (i32.const 1)))))

    (func (export "run") (result i32) (i32.ne (call $sum (i32.const 50)) (i32.const 1275))))

  (core instance $main (instantiate $main (with "libc" (instance $libc)) (with "" (instance
    (export "block" (func $block)) (export "timer" (func $timer)) (export "random" (func $random))
    (export "drop" (func $drop)) (export "open" (func $open)) (export "store" (func $store))
    (export "load" (func $load)) (export "roots" (func $roots)) (export "accept" (func $accept))
    (export "tell" (func $tell)) (export "send" (func $send)) (export "head" (func $head))
    (export "read" (func $read))))))
  (func $run (result (result)) (canon lift (core func $main "run")))
  (instance $cli (export "run" (func $run)))
  (export "wasi:cli/run@0.2.3" (instance $cli)))
