;; Part of compat.wat: C++'s run-time support for exceptions, which WASI's libc++ is built without.
;;
;; An exception is a header, which the thrown object follows:
;;
;;     0  type    4  destructor    8  references    12  the object, as its handler wants it    16  object
;;
;; A throw, a running handler and an `exception_ptr` each hold one reference. Nothing here throws: each
;; function that should returns the exception instead, and extension.rs has its caller throw that.

;; The compiler's code sets the first two words, the landing pad and its function's table, and reads the third.
(global (export "__compat___wasm_lpad_context") i32 (i32.const 688))

(func (export "__compat___cxa_allocate_exception") (param $size i32) (result i32)
  (i32.add (call $allocate (i32.add (local.get $size) (i32.const 16))) (i32.const 16)))

(func (export "__compat___cxa_free_exception") (param $object i32)
  (call $free (i32.sub (local.get $object) (i32.const 16))))

(func (export "__compat___cxa_throw")
  (param $object i32) (param $type i32) (param $destructor i32) (result i32) (local $exception i32)
  (local.set $exception (i32.sub (local.get $object) (i32.const 16)))
  (i32.store (local.get $exception) (local.get $type))
  (i32.store offset=4 (local.get $exception) (local.get $destructor))
  (i32.store offset=8 (local.get $exception) (i32.const 0))
  (call $launch (local.get $exception)))

(func (export "__compat___cxa_rethrow") (result i32) (call $launch (call $current)))

(func (export "__compat__ZSt17rethrow_exceptionSt13exception_ptr") (param $pointer i32) (result i32)
  (call $launch (i32.load (local.get $pointer))))

(func $launch (param $exception i32) (result i32)
  (if (i32.eqz (local.get $exception)) (then unreachable))
  (call $add (call $at (i32.const 708)) (i32.const 1))
  (call $retain (local.get $exception)))

(func (export "__compat__ZSt19uncaught_exceptionsv") (result i32) (i32.load offset=708 (global.get $base)))

;; Rust has a header of its own, and its handlers need nothing from here.
(func (export "__compat__Unwind_RaiseException") (param i32) (result i32) (local.get 0))
(func (export "__compat__Unwind_DeleteException") (param i32) unreachable)

;; The handlers that are running form a list, newest first, of: the next, an exception and a thread.
(func (export "__compat___cxa_begin_catch") (param $exception i32) (result i32) (local $handler i32)
  (local.set $handler (call $allocate (i32.const 12)))
  (i32.store (local.get $handler) (i32.load offset=704 (global.get $base)))
  (i32.store offset=4 (local.get $handler) (local.get $exception))
  (i32.store offset=8 (local.get $handler) (call $PyGILState_GetThisThreadState))
  (i32.store offset=704 (global.get $base) (local.get $handler))
  (call $add (call $at (i32.const 708)) (i32.const -1))
  (call $object (local.get $exception)))

(func $object (export "__compat___cxa_get_exception_ptr") (param $exception i32) (result i32)
  (i32.load offset=12 (local.get $exception)))

(func (export "__compat___cxa_end_catch") (local $link i32) (local $handler i32)
  (local.set $handler (i32.load (local.tee $link (call $newest_link))))
  (i32.store (local.get $link) (i32.load (local.get $handler)))
  (call $release (i32.load offset=4 (local.get $handler)))
  (call $free (local.get $handler)))

;; The address that points to this thread's newest handler, or to none.
(func $newest_link (result i32) (local $link i32) (local $handler i32)
  (local.set $link (call $at (i32.const 704)))
  (loop $older
    (if (local.tee $handler (i32.load (local.get $link))) (then
      (if (i32.ne (i32.load offset=8 (local.get $handler)) (call $PyGILState_GetThisThreadState)) (then
        (local.set $link (local.get $handler))
        (br $older))))))
  (local.get $link))

(func $current (result i32) (local $handler i32)
  (if (result i32) (local.tee $handler (i32.load (call $newest_link)))
    (then (i32.load offset=4 (local.get $handler)))
    (else (i32.const 0))))

;; `std::current_exception`, and the copying, assignment and destruction of what it returns.
(func (export "__compat__ZSt17current_exceptionv") (param $result i32)
  (i32.store (local.get $result) (call $retain (call $current))))

(func $copy (export "__compat__ZNSt13exception_ptrC1ERKS_") (param $this i32) (param $other i32) (result i32)
  (i32.store (local.get $this) (call $retain (i32.load (local.get $other))))
  (local.get $this))

(func (export "__compat__ZNSt13exception_ptraSERKS_") (param $this i32) (param $other i32) (result i32)
  (local $old i32)
  (local.set $old (i32.load (local.get $this)))
  (call $copy (local.get $this) (local.get $other))
  (call $release (local.get $old)))

(func (export "__compat__ZNSt13exception_ptrD1Ev") (param $this i32) (result i32)
  (call $release (i32.load (local.get $this)))
  (local.get $this))

(func $retain (param $exception i32) (result i32)
  (if (local.get $exception) (then (call $add (i32.add (local.get $exception) (i32.const 8)) (i32.const 1))))
  (local.get $exception))

(func $release (param $exception i32)
  (br_if 0 (i32.eqz (local.get $exception)))
  (call $add (i32.add (local.get $exception) (i32.const 8)) (i32.const -1))
  (br_if 0 (i32.load offset=8 (local.get $exception)))
  (if (i32.load offset=4 (local.get $exception)) (then
    (drop (call_indirect (param i32) (result i32)
      (i32.add (local.get $exception) (i32.const 16)) (i32.load offset=4 (local.get $exception))))))
  (call $free (local.get $exception)))

;; Tells a landing pad which of its handlers matches, or zero. The table is laid out as LLVM's
;; WasmException.cpp writes it: a header, each pad's first action, the actions, and then the types.
(func (export "__compat__Unwind_CallPersonality") (param $exception i32) (result i32)
  (local $at i32) (local $types i32) (local $actions i32) (local $pad i32) (local $number i32) (local $link i32)
  (i32.store offset=696 (global.get $base) (i32.const 0))
  (local.set $at (i32.add (i32.load offset=692 (global.get $base)) (i32.const 2)))
  ;; A function that catches nothing has no types.
  (if (i32.eq (i32.load8_u (i32.sub (local.get $at) (i32.const 1))) (i32.const 0xff)) (then (return (i32.const 0))))
  (local.set $types (i32.add (local.tee $at (call $leb (local.get $at) (i32.const 0)))))
  (local.set $at (i32.add (local.get $at) (i32.const 1)))
  (local.set $actions (i32.add (local.tee $at (call $leb (local.get $at) (i32.const 0)))))
  (loop $pads
    (drop (local.set $at (call $leb (local.get $at) (i32.const 0))))
    (local.set $number (local.set $at (call $leb (local.get $at) (i32.const 0))))
    (local.set $pad (i32.add (local.get $pad) (i32.const 1)))
    (br_if $pads (i32.le_u (local.get $pad) (i32.load offset=688 (global.get $base)))))
  (if (i32.eqz (local.get $number)) (then (return (i32.const 0))))
  (local.set $at (i32.add (local.get $actions) (i32.sub (local.get $number) (i32.const 1))))
  ;; An action is the number of a type, counting backwards, and then the distance to the next action.
  (loop $actions
    (local.set $number (local.set $link (call $leb (local.get $at) (i32.const 1))))
    (if (i32.gt_s (local.get $number) (i32.const 0)) (then
      (if (call $matches (local.get $exception)
            (i32.load (i32.sub (local.get $types) (i32.mul (local.get $number) (i32.const 4))))) (then
        (i32.store offset=696 (global.get $base) (local.get $number))
        (return (i32.const 0))))))
    (local.set $number (drop (call $leb (local.get $link) (i32.const 1))))
    (local.set $at (i32.add (local.get $link) (local.get $number)))
    (br_if $actions (local.get $number)))
  (i32.const 0))

;; `catch (...)` has no type. For any other, libc++abi's `can_catch` decides, and finds the base class
;; in the object. It is the fifth of a type's virtual functions.
(func $matches (param $exception i32) (param $type i32) (result i32)
  (i32.store offset=12 (local.get $exception) (i32.add (local.get $exception) (i32.const 16)))
  (if (i32.eqz (local.get $type)) (then (return (i32.const 1))))
  (call_indirect (param i32 i32 i32) (result i32)
    (local.get $type) (i32.load (local.get $exception)) (i32.add (local.get $exception) (i32.const 12))
    (i32.load offset=16 (i32.load (local.get $type)))))

;; Reads LEB128, and returns where it ends too.
(func $leb (param $at i32) (param $is_signed i32) (result i32 i32)
  (local $byte i32) (local $value i32) (local $bits i32)
  (loop $bytes
    (local.set $byte (i32.load8_u (local.get $at)))
    (local.set $value
      (i32.or (local.get $value) (i32.shl (i32.and (local.get $byte) (i32.const 0x7f)) (local.get $bits))))
    (local.set $at (i32.add (local.get $at) (i32.const 1)))
    (local.set $bits (i32.add (local.get $bits) (i32.const 7)))
    (br_if $bytes (i32.and (local.get $byte) (i32.const 0x80))))
  (if (i32.and (local.get $is_signed) (i32.shr_u (local.get $byte) (i32.const 6)))
    (then (local.set $value (i32.or (local.get $value) (i32.shl (i32.const -1) (local.get $bits))))))
  (local.get $value) (local.get $at))

(func $allocate (param $size i32) (result i32) (local $block i32)
  (if (i32.eqz (local.tee $block (call $malloc (local.get $size)))) (then unreachable))
  (local.get $block))

(func $add (param $counter i32) (param $change i32)
  (i32.store (local.get $counter) (i32.add (i32.load (local.get $counter)) (local.get $change))))
