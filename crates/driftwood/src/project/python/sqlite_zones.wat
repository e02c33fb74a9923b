;; SQLite's modifiers 'localtime' and 'utc'. It was compiled without them, and takes any date that has one for NULL.
;;
;; This runs in front of `isDate`, which applies a function's modifiers to its first argument. It finds the last
;; of those two, has `isDate` work out what comes before it, converts that, and has it go on from the result.
;;
;;     a `DateTime`   0  the Julian day, in milliseconds    44  flags
;;     the scratch    0  a `sqlite3_value`: a double, and at 16 its type    64  a `time_t`    72  a `struct tm`
(module
  (import "stock" "computeJD" (func $computeJD (param i32)))
  (import "stock" "free" (func $free (param i32)))
  (import "stock" "isDate" (func $isDate (param i32 i32 i32 i32) (result i32)))
  (import "stock" "localtime_r" (func $localtime_r (param i32 i32) (result i32)))
  (import "stock" "malloc" (func $malloc (param i32) (result i32)))
  (import "stock" "sqlite3NotPureFunc" (func $sqlite3NotPureFunc (param i32) (result i32)))
  (import "stock" "sqlite3_value_text" (func $sqlite3_value_text (param i32) (result i32)))
  (memory 0)
  (func $with_zones (export "isDate") (param $context i32) (param $count i32) (param $arguments i32) (param $date i32) (result i32)
    (local $index i32) (local $place i32) (local $modifier i32) (local $text i32) (local $wanted i32)
    (local $scratch i32) (local $flags i32) (local $rounds i32) (local $failed i32)
    (local $given i64) (local $result i64) (local $offset i64)
    (local.set $index (local.get $count))
    (block $absent
      (loop $modifiers
        (br_if $absent (i32.lt_s (local.tee $index (i32.sub (local.get $index) (i32.const 1))) (i32.const 1)))
        (local.set $place (i32.add (local.get $arguments) (i32.shl (local.get $index) (i32.const 2))))
        (br_if $modifiers (i32.eqz (local.tee $text (call $sqlite3_value_text (local.tee $modifier (i32.load (local.get $place)))))))
        ;; The flag `isUtc` is 8, and `isLocal` 16. The numbers spell "utc", "localtim" and "e", in either case.
        (if (i32.eq (i32.or (i32.load align=1 (local.get $text)) (i32.const 0x20_2020)) (i32.const 0x63_7475))
          (then (local.set $wanted (i32.const 8))))
        (if (i32.and
              (i64.eq (i64.or (i64.load align=1 (local.get $text)) (i64.const 0x2020_2020_2020_2020)) (i64.const 0x6d69_746c_6163_6f6c))
              (i32.eq (i32.or (i32.load16_u offset=8 align=1 (local.get $text)) (i32.const 0x20)) (i32.const 0x65)))
          (then (local.set $wanted (i32.const 16))))
        (br_if $modifiers (i32.eqz (local.get $wanted))))

      (block $failure
        (br_if $failure (i32.eqz (call $sqlite3NotPureFunc (local.get $context))))
        (br_if $failure (call $with_zones (local.get $context) (local.get $index) (local.get $arguments) (local.get $date)))
        (br_if $failure (i32.eqz (local.tee $scratch (call $malloc (i32.const 128)))))
        (memory.fill (local.get $scratch) (i32.const 0) (i32.const 128))
        (call $computeJD (local.get $date))
        (local.set $result (local.tee $given (i64.load (local.get $date))))
        (local.set $flags (i32.load8_u offset=44 (local.get $date)))
        (if (i32.eqz (i32.and (local.get $flags) (local.get $wanted)))
          (then
            ;; The offset is known by the time in UTC, so the way there takes a few guesses.
            (loop $guesses
              (i64.store offset=64 (local.get $scratch)
                (i64.sub (i64.div_s (local.get $result) (i64.const 1000)) (i64.const 210_866_760_000)))
              (drop (call $localtime_r (i32.add (local.get $scratch) (i32.const 64)) (i32.add (local.get $scratch) (i32.const 72))))
              (local.set $offset (i64.mul (i64.load32_s offset=108 (local.get $scratch)) (i64.const 1000)))  ;; `tm_gmtoff`
              (if (i32.eq (local.get $wanted) (i32.const 16))
                (then (local.set $result (i64.add (local.get $given) (local.get $offset))))
                (else
                  (if (i32.lt_u (local.tee $rounds (i32.add (local.get $rounds) (i32.const 1))) (i32.const 4))
                    (then (local.set $result (i64.sub (local.get $given) (local.get $offset))) (br $guesses))))))))

        (f64.store (local.get $scratch) (f64.div (f64.convert_i64_s (local.get $result)) (f64.const 86_400_000)))
        (i32.store16 offset=16 (local.get $scratch) (i32.const 8))  ;; `MEM_Real`
        (i32.store (local.get $place) (local.get $scratch))
        (local.set $failed
          (call $isDate (local.get $context) (i32.sub (local.get $count) (local.get $index)) (local.get $place) (local.get $date)))
        (i32.store (local.get $place) (local.get $modifier))
        (call $free (local.get $scratch))
        ;; The flag `useSubsec`, which is 4, stays.
        (i32.store8 offset=44 (local.get $date)
          (i32.or (i32.load8_u offset=44 (local.get $date)) (i32.or (i32.and (local.get $flags) (i32.const 4)) (local.get $wanted))))
        (return (local.get $failed)))
      (return (i32.const 1)))
    (call $isDate (local.get $context) (local.get $count) (local.get $arguments) (local.get $date))))
