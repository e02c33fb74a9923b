;; Serves one user, and obeys each byte that it reads:
;;   b  say 40,000 bytes        c  compute for a second or so     e  send a request
;;   f  fill 16 MiB             r  say the last byte of that      x  say "x", and exit
;;   q  say "q", compute, and exit without another host call
;;   l  loop for ever, if it was given arguments    !  trap
;;   t  wait for an hour        n  send a request, and say nothing
;;   h  hang up, and wait for the next user    ^  the same, and answer that user's handshake
;; It echoes the others, but for `b`, `h`, `^`, `n` and `r`, once it has done so.
(module
  (import "driftwood" "listen" (func $listen (param i32) (result i32)))
  (import "driftwood" "connect" (func $connect (param i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "sock_accept" (func $accept (param i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_read" (func $read (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_close" (func $close (param i32) (result i32)))
  (import "wasi_snapshot_preview1" "args_sizes_get" (func $count_args (param i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "poll_oneoff" (func $poll (param i32 i32 i32 i32) (result i32)))
  (memory (export "memory") 1)
  (data (i32.const 64) "HTTP/1.1 101 Switching Protocols\r\n\r\n")
  (data (i32.const 128) "GET / HTTP/1.1\r\n\r\n")
  (data (i32.const 192) "127.0.0.1:2")
  (data (i32.const 1024) "\82\7e\9c\40")
  (global $user (mut i32) (i32.const 0))

  (func $vector (param $at i32) (param $length i32) (result i32)
    (i32.store (i32.const 0) (local.get $at))
    (i32.store (i32.const 4) (local.get $length))
    (i32.const 0))

  (func $send (param $fd i32) (param $at i32) (param $length i32)
    (drop (call $write (local.get $fd) (call $vector (local.get $at) (local.get $length))
      (i32.const 1) (i32.const 8))))

  (func $say (param $byte i32)
    (i32.store (i32.const 32) (i32.or (i32.const 0x0182) (i32.shl (local.get $byte) (i32.const 16))))
    (call $send (global.get $user) (i32.const 32) (i32.const 3)))

  (func $await_user
    (drop (call $accept (i32.load (i32.const 20)) (i32.const 0) (i32.const 16)))
    (global.set $user (i32.load (i32.const 16))))

  (func $hear (param $length i32)
    (if (call $read (global.get $user) (call $vector (i32.const 256) (local.get $length))
        (i32.const 1) (i32.const 8))
      (then (call $await_user))))

  (func $request
    (drop (call $connect (i32.const 192) (i32.const 11) (i32.const 16)))
    (call $send (i32.load (i32.const 16)) (i32.const 128) (i32.const 18)))

  ;; With this it gets no ticks, so it cannot be saved while it computes, like a module of level 1.
  (global (export "driftwood.steps") i64 (i64.const 0))

  (func $compute (local $round i32) (local $sum i64)
    (loop $next
      (local.set $sum (i64.add (i64.mul (local.get $sum) (local.get $sum)) (i64.const 3)))
      (local.set $round (i32.add (local.get $round) (i32.const 1)))
      (br_if $next (i32.lt_u (local.get $round) (i32.const 600_000_000))))
    (i64.store (i32.const 40) (local.get $sum)))

  (func (export "_start") (local $byte i32)
    (drop (call $listen (i32.const 20)))
    (call $await_user)
    (call $hear (i32.const 512))
    (call $send (global.get $user) (i32.const 64) (i32.const 36))
    (loop $next
      ;; A frame's header, a mask of zeros, and the byte.
      (call $hear (i32.const 7))
      (local.set $byte (i32.load8_u (i32.const 262)))
      (if (i32.eq (local.get $byte) (i32.const 0x62))
        (then (call $send (global.get $user) (i32.const 1024) (i32.const 40004)) (br $next)))
      (if (i32.eq (local.get $byte) (i32.const 0x68))
        (then (drop (call $close (global.get $user))) (call $await_user) (br $next)))
      (if (i32.eq (local.get $byte) (i32.const 0x5e))
        (then (drop (call $close (global.get $user))) (call $await_user) (call $hear (i32.const 512))
          (call $send (global.get $user) (i32.const 64) (i32.const 36)) (br $next)))
      (if (i32.eq (local.get $byte) (i32.const 0x21)) (then unreachable))
      (if (i32.eq (local.get $byte) (i32.const 0x63)) (then (call $compute)))
      (if (i32.eq (local.get $byte) (i32.const 0x65)) (then (call $request)))
      (if (i32.eq (local.get $byte) (i32.const 0x6e)) (then (call $request) (br $next)))
      (if (i32.eq (local.get $byte) (i32.const 0x66))
        (then (drop (memory.grow (i32.const 256)))
          (memory.fill (i32.const 65536) (i32.const 0x66) (i32.const 0x100_0000))))
      (if (i32.eq (local.get $byte) (i32.const 0x6c))
        (then (drop (call $count_args (i32.const 48) (i32.const 52)))
          (loop $ever (br_if $ever (i32.gt_u (i32.load (i32.const 48)) (i32.const 1))))))
      (if (i32.eq (local.get $byte) (i32.const 0x74))
        (then (i32.store (i32.const 4112) (i32.const 1))
          (i64.store (i32.const 4120) (i64.const 3_600_000_000_000))
          (i32.store8 (i32.const 4104) (i32.const 0))
          (drop (call $poll (i32.const 4096) (i32.const 4160) (i32.const 1) (i32.const 48)))))
      (if (i32.eq (local.get $byte) (i32.const 0x72))
        (then (local.set $byte (i32.load8_u (i32.const 0x100_ffff)))))
      (call $say (local.get $byte))
      (if (i32.eq (local.get $byte) (i32.const 0x71)) (then (call $compute) (return)))
      (br_if $next (i32.ne (local.get $byte) (i32.const 0x78))))))
