;; The C library's `__secs_to_zone`, by which `localtime_r` finds the offset at an instant. WASI's always says UTC.
;;
;; local_time.py puts the address of a table at 28. While that is zero the original runs, as it does
;; for a time on the clock, which only `mktime` asks about.
;;
;;     the table    0  how many periods    8  the instant from which they repeat    16  the periods, in order
;;     a period     0  its start    8  its offset    12  whether it is daylight saving    16  its name    24  the next
(module
  (import "stock" "__secs_to_zone" (func $in_utc (param i64 i32 i32 i32 i32 i32)))
  (memory 0)
  (func (export "__secs_to_zone")
    (param $instant i64) (param $is_on_clock i32) (param $is_dst i32) (param $offset i32) (param i32) (param $name i32)
    (local $table i32) (local $period i32) (local $count i32) (local $half i32)
    (if (i32.and (i32.eqz (local.get $is_on_clock)) (i32.ne (local.tee $table (i32.load (i32.const 28))) (i32.const 0)))
      (then
        (if (i64.gt_s (local.get $instant) (i64.load offset=8 (local.get $table)))
          (then
            (local.set $instant
              (i64.add (i64.load offset=8 (local.get $table))
                (i64.rem_u
                  (i64.sub (local.get $instant) (i64.load offset=8 (local.get $table)))
                  (i64.const 12_622_780_800))))))  ;; 400 years
        (local.set $period (i32.add (local.get $table) (i32.const 16)))
        (local.set $count (i32.load (local.get $table)))
        (loop $halving
          (local.set $half (i32.shr_u (local.get $count) (i32.const 1)))
          (local.set $table (i32.add (local.get $period) (i32.mul (local.get $half) (i32.const 24))))
          (if (i64.le_s (i64.load (local.get $table)) (local.get $instant))
            (then (local.set $period (local.get $table))))
          (local.set $count (i32.sub (local.get $count) (local.get $half)))
          (br_if $halving (i32.gt_u (local.get $count) (i32.const 1))))
        (i32.store (local.get $offset) (i32.load offset=8 (local.get $period)))
        (i32.store (local.get $is_dst) (i32.load offset=12 (local.get $period)))
        (i32.store (local.get $name) (i32.load offset=16 (local.get $period)))
        (return)))
    (call $in_utc (local.get $instant) (local.get $is_on_clock) (local.get $is_dst) (local.get $offset) (local.get 4) (local.get $name))))
