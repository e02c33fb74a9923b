;; See numbers.rs. Its memory, at `$base`:
;;
;;     0  what is wrong    48  the text    52  where its number ends    56  the caller's errno    64  a message
(module
  (@dylink.0 (mem-info (memory 96 4)) (needed "libc.so" "libc++.so" "libc++abi.so"))
  (import "env" "memory" (memory 0))
  (import "env" "__memory_base" (global $base i32))
  (import "GOT.mem" "_ZTVSt16invalid_argument" (global $invalid_argument (mut i32)))
  (import "GOT.mem" "_ZTVSt12out_of_range" (global $out_of_range (mut i32)))
  (import "env" "_ZNSt11logic_errorC2EPKc" (func $logic_error (param i32 i32) (result i32)))
  (import "env" "__compat___cxa_allocate_exception" (func $allocate (param i32) (result i32)))
  (import "env" "__compat___cxa_throw" (func $launch (param i32 i32 i32) (result i32)))
  (import "env" "__errno_location" (func $errno (result i32)))
  (import "env" "strcat" (func $strcat (param i32 i32) (result i32)))
  (import "env" "strtod" (func $strtod (param i32 i32) (result f64)))
  (import "env" "strtof" (func $strtof (param i32 i32) (result f32)))
  (import "env" "strtol" (func $strtol (param i32 i32 i32) (result i32)))
  (import "env" "strtoll" (func $strtoll (param i32 i32 i32) (result i64)))
  (import "env" "strtoul" (func $strtoul (param i32 i32 i32) (result i32)))
  (import "env" "strtoull" (func $strtoull (param i32 i32 i32) (result i64)))

  (data (global.get $base) ": no conversion\00" ": out of range\00")

  (func $at (param i32) (result i32) (i32.add (global.get $base) (local.get 0)))

  ;; Returns a parser's first two arguments. A string's last bit says that its text is elsewhere.
  (func $begin (param $string i32) (result i32 i32)
    (i32.store offset=48 (global.get $base)
      (select (i32.load (local.get $string)) (local.get $string)
        (i32.lt_s (i32.load offset=8 (local.get $string)) (i32.const 0))))
    (i32.store offset=56 (global.get $base) (i32.load (call $errno)))
    (i32.store (call $errno) (i32.const 0))
    (i32.load offset=48 (global.get $base)) (call $at (i32.const 52)))

  ;; `$name` holds the letters of the function's name. 68 is ERANGE.
  (func $finish (param $name i64) (param $length_out i32) (result i32 i32) (local $error i32) (local $length i32)
    (local.set $error (i32.load (call $errno)))
    (i32.store (call $errno) (i32.load offset=56 (global.get $base)))
    (local.set $length (i32.sub (i32.load offset=52 (global.get $base)) (i32.load offset=48 (global.get $base))))
    (if (i32.eq (local.get $error) (i32.const 68))
      (then (return (call $exception (global.get $out_of_range) (local.get $name) (i32.const 16)))))
    (if (i32.eqz (local.get $length))
      (then (return (call $exception (global.get $invalid_argument) (local.get $name) (i32.const 0)))))
    (if (local.get $length_out) (then (i32.store (local.get $length_out) (local.get $length))))
    (i32.const 0) (i32.const 0))

  ;; A class's table has its type in the second word. Objects point to the third, which is its destructor.
  (func $exception (param $table i32) (param $name i64) (param $problem i32) (result i32 i32)
    (local $object i32) (local $exception i32)
    (i64.store offset=64 (global.get $base) (local.get $name))
    (local.set $object (call $logic_error (call $allocate (i32.const 8))
      (call $strcat (call $at (i32.const 64)) (call $at (local.get $problem)))))
    (i32.store (local.get $object) (i32.add (local.get $table) (i32.const 8)))
    (local.tee $exception
      (call $launch (local.get $object) (i32.load offset=4 (local.get $table)) (i32.load offset=8 (local.get $table))))
    (local.get $exception))

  (;functions;))
