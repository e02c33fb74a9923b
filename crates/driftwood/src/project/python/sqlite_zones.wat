;; SQLite's modifiers 'localtime' and 'utc'. It was compiled without them, and takes any date that has one for NULL.
;;
;; This runs in front of `isDate`, which applies a function's modifiers to its first argument. It finds the last
;; of those two, has `isDate` work out what comes before it, converts that, and has it go on from the result.
;;
;;     a `DateTime`   0  the Julian day, in milliseconds    43  the days that 'floor' takes off    44  flags
;;     the scratch    0  a `sqlite3_value`: a double, and at 16 its type    64  a `time_t`    72  a `struct tm`
(module
  (import "stock" "computeJD" (func $computeJD (param i32)))
  (import "stock" "free" (func $free (param i32)))
  (import "stock" "gmtime_r" (func $gmtime_r (param i32 i32) (result i32)))
  (import "stock" "isDate" (func $isDate (param i32 i32 i32 i32) (result i32)))
  (import "stock" "localtime_r" (func $localtime_r (param i32 i32) (result i32)))
  (import "stock" "malloc" (func $malloc (param i32) (result i32)))
  (import "stock" "mktime" (func $timegm (param i32) (result i64)))
  (import "stock" "sqlite3NotPureFunc" (func $sqlite3NotPureFunc (param i32) (result i32)))
  (import "stock" "sqlite3_value_text" (func $sqlite3_value_text (param i32) (result i32)))
  (memory 0)

  ;; In milliseconds. Outside 1970 to 18 January 2038, SQLite asks about the same day of a year from 2000 to 2003.
  (func $offset_at (param $julian_ms i64) (param $scratch i32) (result i64) (local $time i32) (local $fields i32)
    (local.set $time (i32.add (local.get $scratch) (i32.const 64)))
    (local.set $fields (i32.add (local.get $scratch) (i32.const 72)))
    (i64.store (local.get $time) (i64.sub (i64.div_s (local.get $julian_ms) (i64.const 1000)) (i64.const 210_866_760_000)))
    (if (i64.gt_u (i64.load (local.get $time)) (i64.const 2_147_385_600))
      (then
        (drop (call $gmtime_r (local.get $time) (local.get $fields)))
        (i32.store offset=20 (local.get $fields)  ;; `tm_year`
          (i32.add (i32.const 100) (i32.rem_s (i32.add (i32.load offset=20 (local.get $fields)) (i32.const 1900)) (i32.const 4))))
        (i64.store (local.get $time) (call $timegm (local.get $fields)))))
    (drop (call $localtime_r (local.get $time) (local.get $fields)))
    (i64.mul (i64.load32_s offset=36 (local.get $fields)) (i64.const 1000)))  ;; `tm_gmtoff`

  (func $with_zones (export "isDate") (param $context i32) (param $count i32) (param $arguments i32) (param $date i32) (result i32)
    (local $index i32) (local $place i32) (local $modifier i32) (local $text i32) (local $wanted i32)
    (local $scratch i32) (local $flags i32) (local $rounds i32) (local $failed i32) (local $next i32)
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
        ;; `isDate` will take the next modifier for the first. The numbers spell "auto", "juli" and "unix", which must be that.
        (if (i32.lt_s (i32.add (local.get $index) (i32.const 1)) (local.get $count))
          (then (if (local.tee $text (call $sqlite3_value_text (i32.load offset=4 (local.get $place))))
            (then (local.set $next (i32.or (i32.load align=1 (local.get $text)) (i32.const 0x2020_2020)))))))
        (br_if $failure (i32.eq (local.get $next) (i32.const 0x6f74_7561)))
        (br_if $failure (i32.eq (local.get $next) (i32.const 0x696c_756a)))
        (br_if $failure (i32.eq (local.get $next) (i32.const 0x7869_6e75)))
        (br_if $failure (i32.eqz (local.tee $scratch (call $malloc (i32.const 128)))))
        (memory.fill (local.get $scratch) (i32.const 0) (i32.const 128))
        (call $computeJD (local.get $date))
        (local.set $result (local.tee $given (i64.load (local.get $date))))
        (local.set $flags (i32.load8_u offset=44 (local.get $date)))
        (if (i32.eqz (i32.and (local.get $flags) (local.get $wanted)))
          (then
            ;; The way to UTC forgets 'subsec', and what 'floor' would do.
            (if (i32.eq (local.get $wanted) (i32.const 8))
              (then (i32.store8 offset=43 (local.get $date) (local.tee $flags (i32.const 0)))))
            ;; The offset is known by the time in UTC, so the way there takes a few guesses.
            (loop $guesses
              (local.set $offset (call $offset_at (local.get $result) (local.get $scratch)))
              (if (i32.eq (local.get $wanted) (i32.const 16))
                (then (local.set $result (i64.add (local.get $given) (local.get $offset))))
                (else
                  (if (i32.lt_u (local.tee $rounds (i32.add (local.get $rounds) (i32.const 1))) (i32.const 4))
                    (then (local.set $result (i64.sub (local.get $given) (local.get $offset))) (br $guesses))))))))

        (if (i32.eq (local.get $next) (i32.const 0x6f6f_6c66))  ;; "floo"
          (then (local.set $result
            (i64.sub (local.get $result) (i64.mul (i64.load8_u offset=43 (local.get $date)) (i64.const 86_400_000))))))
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
