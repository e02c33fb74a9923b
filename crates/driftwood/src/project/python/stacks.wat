;; The Python module `_driftwood_stacks`, on which scheduler.py builds threads. It has two functions:
;;
;;     switch(here, there, run)    Sets this stack aside as `here`, and continues `there`. If that is
;;                                 new, it calls `run()`. At the end it turns the collector off, and the
;;                                 main stack's `switch` returns whether that was on. Others return None.
;;     usage()                     How many bytes of the C stack this thread has used, and has left.
;;
;; The host switches Wasm's stack. What is left for here is the one that C keeps in memory, and
;; Python's state for the thread. Its memory, at `$base`:
;;
;;     0  strings    64  the module's definition    128  its methods    176  arguments    192  their addresses
(module
  (@dylink.0 (mem-info (memory 208 4) (table 2 0)) (needed "libc.so"))
  (import "env" "memory" (memory 0))
  (import "env" "__indirect_function_table" (table 0 funcref))
  (import "env" "__memory_base" (global $base i32))
  (import "env" "__table_base" (global $table_base i32))
  (import "env" "__stack_pointer" (global $stack_pointer (mut i32)))
  (import "GOT.mem" "_Py_NoneStruct" (global $none (mut i32)))
  (import "driftwood:host/stacks@0.1.0" "switch" (func $switch_stacks (param i32 i32)))
  (import "env" "free" (func $free (param i32)))
  (import "env" "malloc" (func $malloc (param i32) (result i32)))
  (import "env" "PyArg_ParseTuple" (func $PyArg_ParseTuple (param i32 i32 i32) (result i32)))
  (import "env" "PyBool_FromLong" (func $PyBool_FromLong (param i32) (result i32)))
  (import "env" "PyErr_WriteUnraisable" (func $PyErr_WriteUnraisable (param i32)))
  (import "env" "PyGC_Disable" (func $PyGC_Disable (result i32)))
  (import "env" "Py_BuildValue" (func $Py_BuildValue (param i32 i32) (result i32)))
  (import "env" "PyInterpreterState_Main" (func $PyInterpreterState_Main (result i32)))
  (import "env" "PyModuleDef_Init" (func $PyModuleDef_Init (param i32) (result i32)))
  (import "env" "PyObject_CallNoArgs" (func $PyObject_CallNoArgs (param i32) (result i32)))
  (import "env" "PyThreadState_Clear" (func $PyThreadState_Clear (param i32)))
  (import "env" "PyThreadState_DeleteCurrent" (func $PyThreadState_DeleteCurrent))
  (import "env" "PyThreadState_Get" (func $PyThreadState_Get (result i32)))
  (import "env" "PyThreadState_New" (func $PyThreadState_New (param i32) (result i32)))
  (import "env" "PyThreadState_Swap" (func $PyThreadState_Swap (param i32) (result i32)))

  ;; As much as the main thread has. Only the pages that are used cost memory.
  (global $STACK_BYTES i32 (i32.const 0x10_0000))
  ;; Python raises `RecursionError` once this much is used, which interpreter.rs makes sure is before
  ;; the host's limit on frames. The rest is for code that does not check.
  (global $RECURSION_BYTES i32 (i32.const 0xc_0000))
  ;; Where the lowest address of the running thread's stack is kept, for the checks that interpreter.rs adds.
  (global $FLOOR_AT i32 (i32.const 16))
  ;; Where the running stack's number is kept, less one, from which interpreter.rs makes a thread's identifier.
  (global $THREAD_AT i32 (i32.const 24))
  (global $MAIN i32 (i32.const 1))
  ;; Where in a thread's state the limits of its stack are.
  (global $limits_at (mut i32) (i32.const 0))
  ;; The function that the next stack is to run, if that is new.
  (global $run (mut i32) (i32.const 0))
  ;; The C stack of a thread that has just ended, which could not free it while standing on it.
  (global $abandoned (mut i32) (i32.const 0))
  (global $collector_was_on (mut i32) (i32.const 0))

  (data (global.get $base) "_driftwood_stacks\00\00\00" "switch\00\00" "IIO\00" "usage\00\00\00" "ii\00")
  (elem (global.get $table_base) $switch $usage)

  (func $at (param i32) (result i32) (i32.add (global.get $base) (local.get 0)))

  (func (export "PyInit__driftwood_stacks") (result i32)
    (call $find_limits)
    (call $limit_recursion)
    (i32.store offset=84 (global.get $base) (global.get $base))           ;; m_name
    (i32.store offset=96 (global.get $base) (call $at (i32.const 128)))   ;; m_methods
    (i32.store offset=128 (global.get $base) (call $at (i32.const 20)))   ;; ml_name
    (i32.store offset=132 (global.get $base) (global.get $table_base))    ;; ml_meth
    (i32.store offset=136 (global.get $base) (i32.const 1))               ;; METH_VARARGS
    (i32.store offset=144 (global.get $base) (call $at (i32.const 32)))
    (i32.store offset=148 (global.get $base) (i32.add (global.get $table_base) (i32.const 1)))
    (i32.store offset=152 (global.get $base) (i32.const 4))               ;; METH_NOARGS
    (i32.store offset=192 (global.get $base) (call $at (i32.const 176)))
    (i32.store offset=196 (global.get $base) (call $at (i32.const 180)))
    (i32.store offset=200 (global.get $base) (call $at (i32.const 184)))
    (call $PyModuleDef_Init (call $at (i32.const 64))))

  ;; CPython 3.14.0 takes every thread to be on the main stack, and has no function that tells it otherwise.
  ;; So its private `c_stack_top`, and the soft and hard limits that follow it, are set directly.
  (func $limit_recursion (local $fields i32)
    (local.set $fields (i32.add (call $PyThreadState_Get) (global.get $limits_at)))
    (i32.store (local.get $fields) (global.get $stack_pointer))
    (i32.store offset=4 (local.get $fields) (i32.sub (global.get $stack_pointer) (global.get $RECURSION_BYTES)))
    (i32.store offset=8 (local.get $fields) (i32.sub (global.get $stack_pointer) (i32.const 0xf_0000))))

  ;; They are the first three words that have the stack pointer a little below one, and above the other two.
  (func $find_limits (local $at i32)
    (local.set $at (call $PyThreadState_Get))
    (loop $words
      (local.set $at (i32.add (local.get $at) (i32.const 4)))
      (global.set $limits_at (i32.add (global.get $limits_at) (i32.const 4)))
      (if (i32.gt_u (global.get $limits_at) (i32.const 1024)) (then unreachable))
      (br_if $words (i32.gt_u (i32.sub (i32.load (local.get $at)) (global.get $stack_pointer)) (i32.const 0x1_0000)))
      (br_if $words (i32.ge_u (i32.load offset=4 (local.get $at)) (global.get $stack_pointer)))
      (br_if $words (i32.ge_u (i32.load offset=8 (local.get $at)) (i32.load offset=4 (local.get $at))))))

  (func $usage (param $module i32) (param $arguments i32) (result i32) (local $fields i32)
    (local.set $fields (i32.add (call $PyThreadState_Get) (global.get $limits_at)))
    (i32.store offset=176 (global.get $base) (i32.sub (i32.load (local.get $fields)) (global.get $stack_pointer)))
    (i32.store offset=180 (global.get $base) (i32.sub (global.get $stack_pointer) (i32.load offset=4 (local.get $fields))))
    (call $Py_BuildValue (call $at (i32.const 40)) (call $at (i32.const 176))))

  ;; A new stack begins as a copy of this function's frame, so the call to the host must be made here.
  (func $switch (param $module i32) (param $arguments i32) (result i32)
    (local $state i32) (local $stack i32) (local $floor i32)
    (if (i32.eqz (call $PyArg_ParseTuple (local.get $arguments) (call $at (i32.const 28)) (call $at (i32.const 192))))
      (then (return (i32.const 0))))
    (global.set $run (i32.load offset=184 (global.get $base)))
    (local.set $state (call $PyThreadState_Swap (i32.const 0)))
    (local.set $stack (global.get $stack_pointer))
    (local.set $floor (i32.load (global.get $FLOOR_AT)))
    (i32.store (global.get $THREAD_AT) (i32.sub (i32.load offset=180 (global.get $base)) (global.get $MAIN)))
    (call $switch_stacks (i32.load offset=176 (global.get $base)) (i32.load offset=180 (global.get $base)))
    (if (i32.ne (global.get $run) (global.get $none)) (then (call $thread (global.get $run))))
    (global.set $stack_pointer (local.get $stack))
    (i32.store (global.get $FLOOR_AT) (local.get $floor))
    (drop (call $PyThreadState_Swap (local.get $state)))
    (if (i32.eqz (global.get $abandoned)) (then (return (global.get $none))))
    (call $free (global.get $abandoned))
    (global.set $abandoned (i32.const 0))
    (call $PyBool_FromLong (global.get $collector_was_on)))

  (func $thread (param $run i32) (local $stack i32) (local $state i32)
    (if (i32.eqz (local.tee $stack (call $malloc (global.get $STACK_BYTES)))) (then unreachable))
    (global.set $stack_pointer (i32.add (local.get $stack) (global.get $STACK_BYTES)))
    (i32.store (global.get $FLOOR_AT) (local.get $stack))
    (local.set $state (call $PyThreadState_New (call $PyInterpreterState_Main)))
    (drop (call $PyThreadState_Swap (local.get $state)))
    (call $limit_recursion)
    (if (i32.eqz (call $PyObject_CallNoArgs (local.get $run))) (then (call $PyErr_WriteUnraisable (i32.const 0))))
    ;; This runs the finalizers of what was local to the thread, which may wait like any other code.
    (call $PyThreadState_Clear (local.get $state))
    (global.set $collector_was_on (call $PyGC_Disable))
    (call $PyThreadState_DeleteCurrent)
    (global.set $abandoned (local.get $stack))
    (global.set $run (global.get $none))
    (i32.store (global.get $THREAD_AT) (i32.const 0))
    (call $switch_stacks (i32.const 0) (global.get $MAIN))
    unreachable))
