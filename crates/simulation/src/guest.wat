;; The simulation's program. It serves WebSockets, echoes all that users say, and obeys the command
;; bytes among that. All that it observes goes into one hash, and all that it says is a record
;; stamped with that hash; guest.rs describes both. It has no recovery code.
;;
;; Its writes block, unless it has a variable beside its name. Then what a user's connection has no room for
;; waits in that slot's backlog, and the slot does nothing else until that is empty.
;;
;; In an upgrade its hash and its count of records go on in the new code. Its version is the size of its
;; arguments. With three arguments it traps when it is given a state, and with four it refuses.
;; New code also keeps its hash in a file, and traps unless that is as old as its memory.
(module
  (import "driftwood" "listen" (func $listen (param i32) (result i32)))
  (import "driftwood" "connect" (func $connect (param i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "sock_accept" (func $accept (param i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_read" (func $fd_read (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_write" (func $fd_write (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_close" (func $fd_close (param i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_fdstat_set_flags" (func $set_flags (param i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "environ_sizes_get" (func $environ (param i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "args_sizes_get" (func $args (param i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "poll_oneoff" (func $poll (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "clock_time_get" (func $clock (param i32 i64 i32) (result i32)))
  (import "wasi_snapshot_preview1" "random_get" (func $random (param i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "path_open" (func $open (param i32 i32 i32 i32 i32 i64 i64 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_pread" (func $pread (param i32 i32 i32 i64 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_pwrite" (func $pwrite (param i32 i32 i32 i64 i32) (result i32)))
  (import "wasi_snapshot_preview1" "proc_exit" (func $exit (param i32)))

  ;;     0  an iovec          1024  16 slots: user fd, upstream fd, deadline
  ;;     8  a call's result   2048  subscriptions       8188  a frame header, a record, its payload
  ;;    16  how many arguments     1284  the alarm's upstream fd
  ;;    64  text              4608  events             65536  16 backlogs of 20 KiB: length, bytes
  ;;                                                  393216  cells, one every 2 KiB
  (memory (export "memory") 7 9)
  (data (i32.const 64) "HTTP/1.1 101 Switching Protocols\r\n\r\n")
  (data (i32.const 128) "POST / HTTP/1.1\r\nconnection: close\r\ncontent-length: 72\r\n\r\n")
  (data (i32.const 256) "outside:81outside:82outside:83")
  (data (i32.const 320) "HTTP/1.1 200 OK\r\nDriftwood-State: 1\r\n\r\n")
  (data (i32.const 384) "HTTP/1.1 503 No\r\nDriftwood-State: 1\r\n\r\n")
  ;; The file's name, room for its contents, and an iovec of those.
  (data (i32.const 960) "tmp/hash\00\00\00\00\00\00\00\00\c8\03\00\00\08")

  (global $file (mut i32) (i32.const 0))
  (global $in_file (mut i64) (i64.const 0))
  (global $first_identity (mut i64) (i64.const 0))
  (global $version (mut i64) (i64.const 0))
  (global $identity (mut i64) (i64.const 0))
  (global $hash (mut i64) (i64.const 0))
  (global $last_stamp (mut i64) (i64.const 0))
  (global $serial (mut i64) (i64.const 0))
  (global $clean_ends (mut i64) (i64.const 0))
  (global $cells_sum (mut i64) (i64.const 0))
  (global $rounds (mut i64) (i64.const 0))
  (global $subscribed (mut i32) (i32.const 0))
  ;; A bit for each slot whose user's request has yet to come.
  (global $ungreeted (mut i32) (i32.const 0))
  (global $alarm (mut i64) (i64.const 0))

  (func $mix (param $value i64)
    (global.set $hash (i64.rotl
      (i64.mul (i64.xor (global.get $hash) (local.get $value)) (i64.const 0x1234_5678_9abc_def1))
      (i64.const 29))))

  (func $mix_small (param $value i32) (call $mix (i64.extend_i32_u (local.get $value))))

  (func $time (param $which i32) (result i64)
    (drop (call $clock (local.get $which) (i64.const 0) (i32.const 8)))
    (call $mix (i64.load (i32.const 8)))
    (i64.load (i32.const 8)))

  (func $entropy (result i64)
    (drop (call $random (i32.const 8) (i32.const 8)))
    (call $mix (i64.load (i32.const 8)))
    (i64.load (i32.const 8)))

  (func $below (param $limit i32) (result i32)
    (i32.rem_u (i32.wrap_i64 (global.get $hash)) (local.get $limit)))

  ;; Changes one cell of the heap, and now and then grows it.
  (func $scribble (local $cell i32)
    (if (i32.eqz (call $below (i32.const 61))) (then (drop (memory.grow (i32.const 1)))))
    (local.set $cell (i32.add (i32.const 393216) (i32.shl
      (call $below (i32.shl (i32.sub (memory.size) (i32.const 6)) (i32.const 5))) (i32.const 11))))
    (i64.store (local.get $cell) (i64.add (i64.load (local.get $cell)) (global.get $hash)))
    (global.set $cells_sum (i64.add (global.get $cells_sum) (global.get $hash))))

  ;; Traps unless the heap, the globals and the caller's local are all of the same age.
  (func $audit (param $rounds i64) (local $cell i32) (local $sum i64)
    (local.set $cell (i32.const 393216))
    (loop $next
      (local.set $sum (i64.add (local.get $sum) (i64.load (local.get $cell))))
      (local.set $cell (i32.add (local.get $cell) (i32.const 2048)))
      (br_if $next (i32.lt_u (local.get $cell) (i32.shl (memory.size) (i32.const 16)))))
    (if (i64.ne (local.get $sum) (global.get $cells_sum)) (then unreachable))
    (if (i64.ne (local.get $rounds) (global.get $rounds)) (then unreachable)))

  ;; Returns how much there was no room for. If the connection is broken, the next read will tell.
  (func $write (param $fd i32) (param $at i32) (param $length i32) (result i32)
    (local $errno i32) (local $count i32)
    (loop $rest
      (i32.store (i32.const 0) (local.get $at))
      (i32.store (i32.const 4) (local.get $length))
      (local.set $errno (call $fd_write (local.get $fd) (i32.const 0) (i32.const 1) (i32.const 8)))
      (if (i32.eq (local.get $errno) (i32.const 6))
        (then (call $mix (i64.const -2)) (return (local.get $length))))
      (if (local.get $errno) (then (call $mix (i64.const -1)) (return (i32.const 0))))
      (call $mix_small (local.tee $count (i32.load (i32.const 8))))
      (local.set $at (i32.add (local.get $at) (local.get $count)))
      (br_if $rest (local.tee $length (i32.sub (local.get $length) (local.get $count)))))
    (i32.const 0))

  ;; For a descriptor that blocks.
  (func $write_all (param $fd i32) (param $at i32) (param $length i32)
    (if (call $write (local.get $fd) (local.get $at) (local.get $length)) (then unreachable)))

  (func $backlog (param $slot i32) (result i32)
    (i32.add (i32.const 65536) (i32.mul (i32.sub (local.get $slot) (i32.const 1024)) (i32.const 1280))))

  ;; Sends bytes to the slot's user, behind those that are waiting.
  (func $send (param $slot i32) (param $at i32) (param $length i32)
    (local $backlog i32) (local $waiting i32) (local $left i32)
    (local.set $waiting (i32.load (local.tee $backlog (call $backlog (local.get $slot)))))
    (local.set $left (if (result i32) (local.get $waiting)
      (then (local.get $length))
      (else (call $write (i32.load (local.get $slot)) (local.get $at) (local.get $length)))))
    (if (i32.eqz (local.get $left)) (then (return)))
    (memory.copy (i32.add (i32.add (local.get $backlog) (i32.const 4)) (local.get $waiting))
      (i32.sub (i32.add (local.get $at) (local.get $length)) (local.get $left)) (local.get $left))
    (i32.store (local.get $backlog) (i32.add (local.get $waiting) (local.get $left))))

  (func $flush (param $slot i32) (local $backlog i32) (local $waiting i32)
    (local.set $waiting (i32.load (local.tee $backlog (call $backlog (local.get $slot)))))
    (i32.store (local.get $backlog) (i32.const 0))
    (if (local.get $waiting) (then
      (call $send (local.get $slot) (i32.add (local.get $backlog) (i32.const 4)) (local.get $waiting)))))

  ;; Reads into the payload. Returns the count, or the negated errno.
  (func $read (param $fd i32) (result i32) (local $errno i32) (local $count i32) (local $at i32)
    (i32.store (i32.const 0) (i32.const 8264))
    (i32.store (i32.const 4) (i32.const 16384))
    (local.set $errno (call $fd_read (local.get $fd) (i32.const 0) (i32.const 1) (i32.const 8)))
    (call $mix_small (local.get $errno))
    (if (local.get $errno) (then (return (i32.sub (i32.const 0) (local.get $errno)))))
    (call $mix_small (local.tee $count (i32.load (i32.const 8))))
    (loop $next
      (call $mix (i64.load offset=8264 (local.get $at)))
      (local.set $at (i32.add (local.get $at) (i32.const 8)))
      (br_if $next (i32.lt_u (local.get $at) (local.get $count))))
    (local.get $count))

  (func $read_file (result i64)
    (if (call $pread (global.get $file) (i32.const 976) (i32.const 1) (i64.const 0) (i32.const 8))
      (then unreachable))
    (select (i64.load (i32.const 968)) (i64.const 0) (i32.load (i32.const 8))))

  (func $open_file
    (if (call $open (i32.const 3) (i32.const 0) (i32.const 960) (i32.const 8) (i32.const 1)
          (i64.const 66) (i64.const 0) (i32.const 0) (i32.const 8))
      (then unreachable))
    (global.set $file (i32.load (i32.const 8))))

  (func $update_file
    (if (i64.ne (call $read_file) (global.get $in_file)) (then unreachable))
    (global.set $in_file (global.get $hash))
    (i64.store (i32.const 968) (global.get $hash))
    (if (call $pwrite (global.get $file) (i32.const 976) (i32.const 1) (i64.const 0) (i32.const 8))
      (then unreachable)))

  ;; Makes the next record.
  (func $stamp (param $kind i32) (param $detail i64)
    (drop (call $time (i32.const 0)))
    (i64.store (i32.const 8200) (local.get $detail))
    (i64.store (i32.const 8192) (i64.extend_i32_u (local.get $kind)))
    (i64.store (i32.const 8208) (global.get $identity))
    (i64.store (i32.const 8216) (global.get $serial))
    (i64.store (i32.const 8224) (global.get $last_stamp))
    (i64.store (i32.const 8240) (call $time (i32.const 1)))
    (i64.store (i32.const 8248) (call $entropy))
    (i64.store (i32.const 8256) (global.get $clean_ends))
    (i64.store (i32.const 8232) (global.get $hash))
    (global.set $last_stamp (global.get $hash))
    (global.set $serial (i64.add (global.get $serial) (i64.const 1)))
    (if (global.get $file) (then (call $update_file)))
    (call $scribble))

  ;; Sends the slot's user a record and `length` bytes of payload, as one frame.
  (func $tell (param $slot i32) (param $kind i32) (param $detail i64) (param $length i32)
    (call $stamp (local.get $kind) (local.get $detail))
    (local.set $length (i32.add (local.get $length) (i32.const 72)))
    (i32.store16 (i32.const 8188) (i32.const 0x7e82))
    (i32.store8 (i32.const 8190) (i32.shr_u (local.get $length) (i32.const 8)))
    (i32.store8 (i32.const 8191) (local.get $length))
    (call $send (local.get $slot) (i32.const 8188) (i32.add (local.get $length) (i32.const 4))))

  ;; This may block. But users leave only once they have read all, so there is room.
  (func $send_closing (param $slot i32) (param $deadline i64)
    (call $tell (local.get $slot) (i32.const 6) (local.get $deadline) (i32.const 0))
    (drop (call $set_flags (i32.load (local.get $slot)) (i32.const 0)))
    (call $flush (local.get $slot)))

  (func $close (param $fd_at i32)
    (if (i32.load (local.get $fd_at)) (then (drop (call $fd_close (i32.load (local.get $fd_at))))))
    (i32.store (local.get $fd_at) (i32.const 0)))

  (func $hang_up (param $slot i32)
    (call $close (local.get $slot))
    (call $close (i32.add (local.get $slot) (i32.const 4)))
    (i64.store offset=8 (local.get $slot) (i64.const 0)))

  ;; Sends a record to one of the three servers, and tells the user its serial.
  (func $ask (param $slot i32) (param $server i32)
    (if (call $connect (i32.add (i32.const 256) (i32.mul (local.get $server) (i32.const 10)))
          (i32.const 10) (i32.add (local.get $slot) (i32.const 4)))
      (then unreachable))
    (call $stamp (i32.const 1) (i64.const 0))
    (call $write_all (i32.load offset=4 (local.get $slot)) (i32.const 128) (i32.const 58))
    (call $write_all (i32.load offset=4 (local.get $slot)) (i32.const 8192) (i32.const 72))
    (call $tell (local.get $slot) (i32.const 2) (i64.load (i32.const 8216)) (i32.const 0)))

  (func $nap (param $slot i32) (local $deadline i64)
    (if (i64.eqz (global.get $alarm)) (then (global.set $alarm
      (local.tee $deadline (i64.add (call $time (i32.const 1)) (i64.const 3_000_000_000))))))
    (call $send_closing (local.get $slot) (local.get $deadline))
    (call $hang_up (local.get $slot)))

  ;; Asks the model when the alarm is due, and then reads its answer to the end.
  (func $alarm
    (if (i32.load (i32.const 1284)) (then
      (if (i32.le_s (call $read (i32.load (i32.const 1284))) (i32.const 0))
        (then (call $close (i32.const 1284)) (global.set $alarm (i64.const 0))))
      (return)))
    (if (call $connect (i32.const 256) (i32.const 10) (i32.const 1284)) (then unreachable))
    (call $stamp (i32.const 1) (global.get $alarm))
    (call $write_all (i32.load (i32.const 1284)) (i32.const 128) (i32.const 58))
    (call $write_all (i32.load (i32.const 1284)) (i32.const 8192) (i32.const 72)))

  (func $obey (param $slot i32) (param $command i32)
    (if (i32.eq (local.get $command) (i32.const 7)) (then (return (call $nap (local.get $slot)))))
    (block $other (block $trap (block $exit (block $leave (block $timer (block $ask
      (br_table $ask $ask $ask $timer $leave $exit $trap $other (local.get $command)))
      (return (call $ask (local.get $slot) (local.get $command))))
      (i64.store offset=8 (local.get $slot)
        (i64.add (call $time (i32.const 1)) (i64.const 700_000_000)))
      (return))
      (call $send_closing (local.get $slot) (i64.const 0))
      (return (call $hang_up (local.get $slot))))
      (call $send_closing (local.get $slot) (i64.const 0))
      (call $exit (i32.const 0)))
      ;; There are two ways to fail, and peers must not be able to take either for a clean end.
      (if (i64.eqz (i64.and (global.get $clean_ends) (i64.const 1)))
        (then (call $exit (i32.const 7))))
      (drop (i32.div_u (i32.const 1) (i32.const 0)))))

  (func $begins_with (param $six_bytes i64) (result i32)
    (i64.eq (i64.and (i64.load (i32.const 8264)) (i64.const 0xffff_ffff_ffff)) (local.get $six_bytes)))

  ;; A fork cannot tell that it is one. Its users do, with a path of "/~" and eight bytes of their own.
  (func $echo (param $slot i32) (param $count i32)
    (if (call $begins_with (i64.const 0x7e2f_2054_4547))
      (then (global.set $identity (i64.xor (global.get $first_identity) (i64.load (i32.const 8270))))))
    (call $tell (local.get $slot) (i32.const 0) (global.get $version) (local.get $count)))

  (func $bit (param $slot i32) (result i32)
    (i32.shl (i32.const 1) (i32.shr_u (i32.sub (local.get $slot) (i32.const 1024)) (i32.const 4))))

  ;; An answer that came before its request would open no WebSocket, and the host would see no messages there.
  (func $greet (param $slot i32)
    (if (i32.eqz (i32.and (global.get $ungreeted) (call $bit (local.get $slot)))) (then (return)))
    (global.set $ungreeted (i32.xor (global.get $ungreeted) (call $bit (local.get $slot))))
    (call $write_all (i32.load (local.get $slot)) (i32.const 64) (i32.const 36)))

  (func $read_user (param $slot i32) (local $count i32) (local $at i32) (local $byte i32)
    (local.set $count (call $read (i32.load (local.get $slot))))
    (if (i32.eqz (local.get $count))
      (then (global.set $clean_ends (i64.add (global.get $clean_ends) (i64.const 1)))))
    (if (i32.le_s (local.get $count) (i32.const 0))
      (then (return (call $hang_up (local.get $slot)))))
    (call $greet (local.get $slot))
    (call $echo (local.get $slot) (local.get $count))
    (loop $next
      (local.set $byte (i32.load8_u offset=8264 (local.get $at)))
      (if (i32.ge_u (local.get $byte) (i32.const 0xf0))
        (then (call $obey (local.get $slot) (i32.sub (local.get $byte) (i32.const 0xf0)))))
      (local.set $at (i32.add (local.get $at) (i32.const 1)))
      (br_if $next (i32.lt_u (local.get $at) (local.get $count)))))

  (func $read_server (param $slot i32) (local $count i32)
    (local.set $count (call $read (i32.load offset=4 (local.get $slot))))
    (if (i32.gt_s (local.get $count) (i32.const 0))
      (then (return (call $tell (local.get $slot) (i32.const 3) (i64.const 0) (local.get $count)))))
    (call $close (i32.add (local.get $slot) (i32.const 4)))
    (call $tell (local.get $slot) (i32.const 4)
      (i64.extend_i32_u (i32.sub (i32.const 0) (local.get $count))) (i32.const 0)))

  (func $ring (param $slot i32)
    (i64.store offset=8 (local.get $slot) (i64.const 0))
    (call $tell (local.get $slot) (i32.const 5) (i64.const 0) (i32.const 0)))

  (func $is_busy (result i32) (local $slot i32) (local $is_busy i32)
    (local.set $slot (i32.const 1024))
    (loop $next
      (if (i32.load (local.get $slot)) (then (local.set $is_busy (i32.or
        (i32.or (local.get $is_busy) (i64.ne (i64.load offset=8 (local.get $slot)) (i64.const 0)))
        (i32.or (i32.load offset=4 (local.get $slot)) (i32.load (call $backlog (local.get $slot))))))))
      (local.set $slot (i32.add (local.get $slot) (i32.const 16)))
      (br_if $next (i32.lt_u (local.get $slot) (i32.const 1280))))
    (i32.or (local.get $is_busy) (i64.ne (global.get $alarm) (i64.const 0))))

  (func $save (param $fd i32)
    (if (call $is_busy) (then (return (call $write_all (local.get $fd) (i32.const 384) (i32.const 39)))))
    (call $write_all (local.get $fd) (i32.const 320) (i32.const 39))
    (i64.store (i32.const 8256) (global.get $in_file))
    (i64.store (i32.const 8264) (global.get $first_identity))
    (i64.store (i32.const 8272) (global.get $identity))
    (i64.store (i32.const 8280) (global.get $last_stamp))
    (i64.store (i32.const 8288) (global.get $serial))
    (i64.store (i32.const 8296) (global.get $clean_ends))
    (call $write_all (local.get $fd) (i32.const 8256) (i32.const 48)))

  ;; The state is the last 48 bytes of the request.
  (func $restore (param $fd i32) (param $count i32)
    (if (i32.eq (i32.load (i32.const 16)) (i32.const 3)) (then unreachable))
    (if (i32.eq (i32.load (i32.const 16)) (i32.const 4))
      (then (return (call $write_all (local.get $fd) (i32.const 384) (i32.const 39)))))
    (global.set $in_file (i64.load offset=8216 (local.get $count)))
    (global.set $first_identity (i64.load offset=8224 (local.get $count)))
    (global.set $identity (i64.load offset=8232 (local.get $count)))
    (global.set $last_stamp (i64.load offset=8240 (local.get $count)))
    (global.set $serial (i64.load offset=8248 (local.get $count)))
    (global.set $clean_ends (i64.load offset=8256 (local.get $count)))
    (call $write_all (local.get $fd) (i32.const 320) (i32.const 39)))

  ;; The host's own requests are there as soon as their connections are. A user's may not be.
  (func $welcome (param $slot i32) (param $listener i32) (local $fd i32) (local $count i32)
    (if (call $accept (local.get $listener) (i32.const 0) (local.get $slot)) (then unreachable))
    (drop (call $set_flags (local.tee $fd (i32.load (local.get $slot))) (i32.const 4)))
    (i64.store (i32.const 8264) (i64.const 0))
    (i32.store (call $backlog (local.get $slot)) (i32.const 0))
    (local.set $count (call $read (local.get $fd)))
    (if (call $begins_with (i64.const 0x2e2f_2054_4547))
      (then (call $save (local.get $fd)) (return (call $hang_up (local.get $slot)))))
    (if (call $begins_with (i64.const 0x2e2f_2054_5550))
      (then (call $restore (local.get $fd) (local.get $count)) (return (call $hang_up (local.get $slot)))))
    (call $write_all (i32.const 1) (i32.const 64) (i32.const 34))
    (global.set $ungreeted (i32.or (global.get $ungreeted) (call $bit (local.get $slot))))
    (if (i32.gt_s (local.get $count) (i32.const 0)) (then (call $greet (local.get $slot))))
    (drop (call $environ (i32.const 8) (i32.const 12)))
    (if (i32.eq (i32.load (i32.const 8)) (i32.const 1)) (then (drop (call $set_flags (local.get $fd) (i32.const 0)))))
    (if (i32.le_s (local.get $count) (i32.const 0)) (then (return)))
    ;; A repeated handshake ends in "Driftwood-Resumed: 1", and its user has had the echo.
    (if (i64.ne (i64.load offset=8256 (local.get $count)) (i64.const 0x0a0d_0a0d_3120_3a64))
      (then (call $echo (local.get $slot) (local.get $count)))))

  ;; Waits for a clock to reach the deadline (0), or a descriptor to be readable (1) or writable (2).
  (func $subscribe (param $tag i32) (param $kind i32) (param $source i32) (param $deadline i64)
    (local $at i32)
    (local.set $at (i32.add (i32.const 2048) (i32.mul (global.get $subscribed) (i32.const 48))))
    (i64.store (local.get $at) (i64.extend_i32_u (local.get $tag)))
    (i32.store8 offset=8 (local.get $at) (local.get $kind))
    (i32.store offset=16 (local.get $at) (local.get $source))
    (i64.store offset=24 (local.get $at) (local.get $deadline))
    (i32.store8 offset=40 (local.get $at) (i32.const 1))
    (global.set $subscribed (i32.add (global.get $subscribed) (i32.const 1))))

  (func $watch (param $slot i32)
    (if (i32.load (call $backlog (local.get $slot)))
      (then (return (call $subscribe (i32.add (local.get $slot) (i32.const 4))
        (i32.const 2) (i32.load (local.get $slot)) (i64.const 0)))))
    (call $subscribe (local.get $slot) (i32.const 1) (i32.load (local.get $slot)) (i64.const 0))
    (if (i32.load offset=4 (local.get $slot))
      (then (call $subscribe (i32.add (local.get $slot) (i32.const 1))
        (i32.const 1) (i32.load offset=4 (local.get $slot)) (i64.const 0))))
    (if (i64.ne (i64.load offset=8 (local.get $slot)) (i64.const 0))
      (then (call $subscribe (i32.add (local.get $slot) (i32.const 2))
        (i32.const 0) (i32.const 1) (i64.load offset=8 (local.get $slot))))))

  ;; Returns one of the things that are ready: a slot's address, plus 0 to 4 for what is due there, or
  ;; 5 for the alarm.
  (func $wait (param $listener i32) (result i32) (local $slot i32) (local $free i32)
    (global.set $subscribed (i32.const 0))
    (local.set $slot (i32.const 1024))
    (loop $next
      (if (i32.load (local.get $slot))
        (then (call $watch (local.get $slot)))
        (else (local.set $free (local.get $slot))))
      (local.set $slot (i32.add (local.get $slot) (i32.const 16)))
      (br_if $next (i32.lt_u (local.get $slot) (i32.const 1280))))
    (if (local.get $free)
      (then (call $subscribe (i32.add (local.get $free) (i32.const 3))
        (i32.const 1) (local.get $listener) (i64.const 0))))
    (if (i32.load (i32.const 1284))
      (then (call $subscribe (i32.const 5) (i32.const 1) (i32.load (i32.const 1284)) (i64.const 0)))
      (else (if (i64.ne (global.get $alarm) (i64.const 0))
        (then (call $subscribe (i32.const 5) (i32.const 0) (i32.const 1) (global.get $alarm))))))
    (if (call $poll (i32.const 2048) (i32.const 4608) (global.get $subscribed) (i32.const 8))
      (then unreachable))
    (call $mix_small (i32.load (i32.const 8)))
    (i32.load offset=4608 (i32.shl (call $below (i32.load (i32.const 8))) (i32.const 5))))

  (func (export "_start") (local $listener i32) (local $due i32) (local $slot i32) (local $rounds i64)
    (global.set $identity (call $entropy))
    (global.set $first_identity (global.get $identity))
    (drop (call $args (i32.const 16) (i32.const 8)))
    (global.set $version (i64.load32_u (i32.const 8)))
    (if (i32.gt_u (i32.load (i32.const 16)) (i32.const 1)) (then (call $open_file)))
    (if (call $listen (i32.const 8)) (then unreachable))
    (local.set $listener (i32.load (i32.const 8)))
    (loop $round
      (local.set $due (call $wait (local.get $listener)))
      (local.set $slot (i32.and (local.get $due) (i32.const -8)))
      (call $audit (local.get $rounds))
      (local.set $rounds (i64.add (local.get $rounds) (i64.const 1)))
      (global.set $rounds (local.get $rounds))
      (block $alarm (block $flush (block $welcome (block $ring (block $server (block $user
        (br_table $user $server $ring $welcome $flush $alarm (i32.and (local.get $due) (i32.const 7))))
        (call $read_user (local.get $slot)) (br $round))
        (call $read_server (local.get $slot)) (br $round))
        (call $ring (local.get $slot)) (br $round))
        (call $welcome (local.get $slot) (local.get $listener)) (br $round))
        (call $flush (local.get $slot)) (br $round))
      (call $alarm)
      (br $round))))
