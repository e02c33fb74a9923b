;; See compat.rs. Its memory, at `$base`:
;;
;;     0  strings                              512  arguments for Python    608  Python's answer
;;    48  the names of quad.py's operations    576  their operands          624  a `tm` or a `timespec`
;;   688  a landing pad's context               704  running handlers        708  exceptions in flight
(module
  (@dylink.0 (mem-info (memory 1024 4)) (needed "libc.so"))
  (import "env" "memory" (memory 0))
  (import "env" "__indirect_function_table" (table 0 funcref))
  (import "env" "__memory_base" (global $base i32))
  (import "GOT.mem" "_CLOCK_MONOTONIC" (global $monotonic (mut i32)))
  (import "GOT.mem" "_CLOCK_REALTIME" (global $realtime (mut i32)))
  (import "env" "__wasilibc_random" (func $random (param i32 i32) (result i32)))
  (import "env" "clock_gettime" (func $clock_gettime (param i32 i32) (result i32)))
  (import "env" "free" (func $free (param i32)))
  (import "env" "gmtime_r" (func $gmtime_r (param i32 i32) (result i32)))
  (import "env" "malloc" (func $malloc (param i32) (result i32)))
  (import "env" "localtime_r" (func $localtime_r (param i32 i32) (result i32)))
  (import "env" "vfprintf" (func $vfprintf (param i32 i32 i32) (result i32)))
  (import "env" "printf" (func $printf (param i32 i32) (result i32)))
  (import "env" "PyBytes_AsString" (func $PyBytes_AsString (param i32) (result i32)))
  (import "env" "PyErr_GetRaisedException" (func $PyErr_GetRaisedException (result i32)))
  (import "env" "PyErr_SetRaisedException" (func $PyErr_SetRaisedException (param i32)))
  (import "env" "PyGILState_Ensure" (func $PyGILState_Ensure (result i32)))
  (import "env" "PyGILState_GetThisThreadState" (func $PyGILState_GetThisThreadState (result i32)))
  (import "env" "PyGILState_Release" (func $PyGILState_Release (param i32)))
  (import "env" "PyImport_AddModule" (func $PyImport_AddModule (param i32) (result i32)))
  (import "env" "PyObject_CallMethod" (func $PyObject_CallMethod (param i32 i32 i32 i32) (result i32)))
  (import "env" "Py_DecRef" (func $Py_DecRef (param i32)))

  (data (global.get $base)
    "_driftwood.extensions\00\00\00" "call\00\00\00\00" "sy#\00\00\00\00\00" "entropy\00"
    (;operations;))

  (func $at (param i32) (result i32) (i32.add (global.get $base) (local.get 0)))

  ;; Calls `_driftwood.extensions.call`, and returns the address of its answer. The caller may have
  ;; released the interpreter's lock, or be on its way out with an exception.
  (func $python (param $operation i32) (param i64 i64 i64 i64) (result i32)
    (local $lock i32) (local $raised i32) (local $answer i32)
    (local.set $lock (call $PyGILState_Ensure))
    (local.set $raised (call $PyErr_GetRaisedException))
    (i64.store offset=576 (global.get $base) (local.get 1))
    (i64.store offset=584 (global.get $base) (local.get 2))
    (i64.store offset=592 (global.get $base) (local.get 3))
    (i64.store offset=600 (global.get $base) (local.get 4))
    (i32.store offset=512 (global.get $base) (call $at (local.get $operation)))
    (i32.store offset=516 (global.get $base) (call $at (i32.const 576)))
    (i32.store offset=520 (global.get $base) (i32.const 32))
    (local.set $answer
      (call $PyObject_CallMethod (call $PyImport_AddModule (global.get $base))
        (call $at (i32.const 24)) (call $at (i32.const 32)) (call $at (i32.const 512))))
    (if (i32.eqz (local.get $answer)) (then unreachable))
    (memory.copy (call $at (i32.const 608)) (call $PyBytes_AsString (local.get $answer)) (i32.const 16))
    (call $Py_DecRef (local.get $answer))
    (call $PyErr_SetRaisedException (local.get $raised))
    (call $PyGILState_Release (local.get $lock))
    (call $at (i32.const 608)))

  (func (export "__compat_getentropy") (export "__compat_random_get")
    (param $buffer i32) (param $size i32) (result i32)
    (drop (call $python (i32.const 40)
      (i64.extend_i32_u (local.get $size)) (i64.const 0) (i64.const 0) (i64.const 0)))
    (call $random (local.get $buffer) (local.get $size)))

  ;; Emscripten numbers its clocks, and 0 is the real time. In wasi-libc a clock is an address.
  (func $now (export "__compat_clock_gettime") (param $clock i32) (param $time i32) (result i32)
    (call $clock_gettime
      (select (global.get $monotonic) (global.get $realtime) (local.get $clock)) (local.get $time)))

  (func (export "__compat_pthread_condattr_setclock") (param i32 i32) (result i32) (i32.const 0))

  ;; Microseconds, in 32 bits and not in 64.
  (func (export "__compat_clock") (result i32)
    (drop (call $now (i32.const 1) (call $at (i32.const 624))))
    (i32.add
      (i32.mul (i32.load offset=624 (global.get $base)) (i32.const 1_000_000))
      (i32.div_u (i32.load offset=632 (global.get $base)) (i32.const 1000))))

  ;; wasi-libc's `struct tm` has one more field, which would overrun the caller's.
  (func (export "__compat_localtime_r") (param $time i32) (param $tm i32) (result i32)
    (call $copy_tm (call $localtime_r (local.get $time) (call $at (i32.const 624))) (local.get $tm)))
  (func (export "__compat_gmtime_r") (param $time i32) (param $tm i32) (result i32)
    (call $copy_tm (call $gmtime_r (local.get $time) (call $at (i32.const 624))) (local.get $tm)))
  (func $copy_tm (param $from i32) (param $tm i32) (result i32)
    (if (i32.eqz (local.get $from)) (then (return (i32.const 0))))
    (memory.copy (local.get $tm) (local.get $from) (i32.const 44))
    (local.get $tm))

  ;; Emscripten's variants for formats with fewer kinds of float. Variable arguments are passed as a `va_list`.
  (func (export "__compat_fiprintf") (param i32 i32 i32) (result i32)
    (call $vfprintf (local.get 0) (local.get 1) (local.get 2)))
  (func (export "__compat_iprintf") (export "__compat___small_printf") (param i32 i32) (result i32)
    (call $printf (local.get 0) (local.get 1)))

  (func (export "__compat___signbitl") (param i64 i64) (result i32) (i64.lt_s (local.get 1) (i64.const 0)))

  ;; The product of two 128-bit integers. The upper half of `$a * $b` is made from 32-bit parts.
  (func (export "__compat___multi3")
    (param $product i32) (param $a i64) (param $a_high i64) (param $b i64) (param $b_high i64)
    (local $first i64) (local $second i64)
    (local.set $first (i64.add
      (i64.mul (call $high (local.get $a)) (call $low (local.get $b)))
      (call $high (i64.mul (call $low (local.get $a)) (call $low (local.get $b))))))
    (local.set $second (i64.add
      (i64.mul (call $low (local.get $a)) (call $high (local.get $b)))
      (call $low (local.get $first))))
    (i64.store (local.get $product) (i64.mul (local.get $a) (local.get $b)))
    (i64.store offset=8 (local.get $product) (i64.add
      (i64.add
        (i64.mul (call $high (local.get $a)) (call $high (local.get $b)))
        (i64.add (call $high (local.get $first)) (call $high (local.get $second))))
      (i64.add
        (i64.mul (local.get $a) (local.get $b_high))
        (i64.mul (local.get $a_high) (local.get $b))))))
  (func $low (param i64) (result i64) (i64.and (local.get 0) (i64.const 0xffff_ffff)))
  (func $high (param i64) (result i64) (i64.shr_u (local.get 0) (i64.const 32)))

  (;functions;))
