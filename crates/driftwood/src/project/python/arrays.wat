;; The Python module `_driftwood_arrays`: the loops that arrays.py gives to NumPy, and what it needs to do so.
;;
;;     memory(address, size)         Those bytes, as a writable `memoryview`.
;;     call(function, a, [b, c, d])  Calls a function of C that takes one word, or four, and returns a word.
;;     loops()                       The addresses of `$dot`, which `$matmul`, `$refuse`, `$cast` and `$0` follow, and of the first record.
;;
;; Its memory, at `$base`:
;;
;;     0  strings    256  the module's definition    320  its methods    384  arguments    416  their addresses
;;   448  three operands of 64 bits    472  their addresses    484  the number 1    488  their strides
;;   500  the addresses of a cast's operands    512  records    832  for each type's number, its cast to 64 bits
(module
  (@dylink.0 (mem-info (memory 928 4) (table 27 0)) (needed "libc.so"))
  (import "env" "memory" (memory 0))
  (import "env" "__indirect_function_table" (table 0 funcref))
  (import "env" "__memory_base" (global $base i32))
  (import "env" "__table_base" (global $table_base i32))
  (import "GOT.mem" "PyExc_OverflowError" (global $OverflowError (mut i32)))
  (import "env" "PyArg_ParseTuple" (func $PyArg_ParseTuple (param i32 i32 i32) (result i32)))
  (import "env" "Py_BuildValue" (func $Py_BuildValue (param i32 i32) (result i32)))
  (import "env" "PyErr_SetString" (func $PyErr_SetString (param i32 i32)))
  (import "env" "PyGILState_Ensure" (func $PyGILState_Ensure (result i32)))
  (import "env" "PyGILState_Release" (func $PyGILState_Release (param i32)))
  (import "env" "PyLong_FromUnsignedLong" (func $PyLong_FromUnsignedLong (param i32) (result i32)))
  (import "env" "PyMemoryView_FromMemory" (func $PyMemoryView_FromMemory (param i32 i32 i32) (result i32)))
  (import "env" "PyModuleDef_Init" (func $PyModuleDef_Init (param i32) (result i32)))
  (import "env" "PyTuple_Size" (func $PyTuple_Size (param i32) (result i32)))

  (data (global.get $base)
    "_driftwood_arrays\00\00\00" "memory\00\00" "call\00\00\00\00" "loops\00\00\00" "II|III\00\00" "II\00\00\00\00\00\00"
    "this may not fit in 32 bits, which is all that NumPy's default integer has on Driftwood: use 64\00")
  (elem (global.get $table_base) $memory $call $loops $dot $matmul $refuse $cast
    $0 $1 $2 $3 $4 $5 $6 $7 $8 $9 $10 $11 $12 $13 $14 $15 $16 $17 $18 $19)

  ;; NumPy cannot be given a loop with data of our own, so each loop that is replaced has a function and a record.
  (func $0 (param i32 i32 i32 i32) (call $elementwise (local.get 0) (local.get 1) (local.get 2) (i32.const 0)))
  (func $1 (param i32 i32 i32 i32) (call $elementwise (local.get 0) (local.get 1) (local.get 2) (i32.const 1)))
  (func $2 (param i32 i32 i32 i32) (call $elementwise (local.get 0) (local.get 1) (local.get 2) (i32.const 2)))
  (func $3 (param i32 i32 i32 i32) (call $elementwise (local.get 0) (local.get 1) (local.get 2) (i32.const 3)))
  (func $4 (param i32 i32 i32 i32) (call $elementwise (local.get 0) (local.get 1) (local.get 2) (i32.const 4)))
  (func $5 (param i32 i32 i32 i32) (call $elementwise (local.get 0) (local.get 1) (local.get 2) (i32.const 5)))
  (func $6 (param i32 i32 i32 i32) (call $elementwise (local.get 0) (local.get 1) (local.get 2) (i32.const 6)))
  (func $7 (param i32 i32 i32 i32) (call $elementwise (local.get 0) (local.get 1) (local.get 2) (i32.const 7)))
  (func $8 (param i32 i32 i32 i32) (call $elementwise (local.get 0) (local.get 1) (local.get 2) (i32.const 8)))
  (func $9 (param i32 i32 i32 i32) (call $elementwise (local.get 0) (local.get 1) (local.get 2) (i32.const 9)))
  (func $10 (param i32 i32 i32 i32) (call $elementwise (local.get 0) (local.get 1) (local.get 2) (i32.const 10)))
  (func $11 (param i32 i32 i32 i32) (call $elementwise (local.get 0) (local.get 1) (local.get 2) (i32.const 11)))
  (func $12 (param i32 i32 i32 i32) (call $elementwise (local.get 0) (local.get 1) (local.get 2) (i32.const 12)))
  (func $13 (param i32 i32 i32 i32) (call $elementwise (local.get 0) (local.get 1) (local.get 2) (i32.const 13)))
  (func $14 (param i32 i32 i32 i32) (call $elementwise (local.get 0) (local.get 1) (local.get 2) (i32.const 14)))
  (func $15 (param i32 i32 i32 i32) (call $elementwise (local.get 0) (local.get 1) (local.get 2) (i32.const 15)))
  (func $16 (param i32 i32 i32 i32) (call $elementwise (local.get 0) (local.get 1) (local.get 2) (i32.const 16)))
  (func $17 (param i32 i32 i32 i32) (call $elementwise (local.get 0) (local.get 1) (local.get 2) (i32.const 17)))
  (func $18 (param i32 i32 i32 i32) (call $elementwise (local.get 0) (local.get 1) (local.get 2) (i32.const 18)))
  (func $19 (param i32 i32 i32 i32) (call $elementwise (local.get 0) (local.get 1) (local.get 2) (i32.const 19)))

  (func $at (param i32) (result i32) (i32.add (global.get $base) (local.get 0)))

  (func (export "PyInit__driftwood_arrays") (result i32) (local $index i32) (local $method i32)
    (i32.store offset=276 (global.get $base) (global.get $base))           ;; m_name
    (i32.store offset=288 (global.get $base) (call $at (i32.const 320)))   ;; m_methods
    (loop $threes
      (local.set $method (call $at (i32.add (i32.const 320) (i32.shl (local.get $index) (i32.const 4)))))
      (i32.store (local.get $method) (call $at (i32.add (i32.const 20) (i32.shl (local.get $index) (i32.const 3)))))
      (i32.store offset=4 (local.get $method) (i32.add (global.get $table_base) (local.get $index)))
      (i32.store offset=8 (local.get $method) (i32.const 1))               ;; METH_VARARGS
      (i32.store (call $word (call $at (i32.const 472)) (local.get $index)) (call $operand (local.get $index)))
      (i32.store (call $word (call $at (i32.const 488)) (local.get $index)) (i32.const 8))
      (br_if $threes (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 1))) (i32.const 3))))
    (i32.store offset=484 (global.get $base) (i32.const 1))
    (local.set $index (i32.const 0))
    (loop $arguments
      (i32.store (call $word (call $at (i32.const 416)) (local.get $index)) (call $word (call $at (i32.const 384)) (local.get $index)))
      (br_if $arguments (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 1))) (i32.const 5))))
    (call $PyModuleDef_Init (call $at (i32.const 256))))

  (func $word (param $array i32) (param $index i32) (result i32)
    (i32.add (local.get $array) (i32.shl (local.get $index) (i32.const 2))))
  (func $operand (param $index i32) (result i32)
    (i32.add (i32.add (global.get $base) (i32.const 448)) (i32.shl (local.get $index) (i32.const 3))))

  (func $parse (param $arguments i32) (result i32)
    (call $PyArg_ParseTuple (local.get $arguments) (call $at (i32.const 44)) (call $at (i32.const 416))))

  (func $memory (param $module i32) (param $arguments i32) (result i32)
    (if (i32.eqz (call $parse (local.get $arguments))) (then (return (i32.const 0))))
    (call $PyMemoryView_FromMemory (i32.load offset=384 (global.get $base)) (i32.load offset=388 (global.get $base))
      (i32.const 0x200)))                                                  ;; PyBUF_WRITE

  (func $call (param $module i32) (param $arguments i32) (result i32)
    (if (i32.eqz (call $parse (local.get $arguments))) (then (return (i32.const 0))))
    (call $PyLong_FromUnsignedLong
      (if (result i32) (i32.eq (call $PyTuple_Size (local.get $arguments)) (i32.const 2))
        (then (call_indirect (param i32) (result i32)
          (i32.load offset=388 (global.get $base)) (i32.load offset=384 (global.get $base))))
        (else (call_indirect (param i32 i32 i32 i32) (result i32)
          (i32.load offset=388 (global.get $base)) (i32.load offset=392 (global.get $base))
          (i32.load offset=396 (global.get $base)) (i32.load offset=400 (global.get $base))
          (i32.load offset=384 (global.get $base)))))))

  (func $loops (param $module i32) (param $arguments i32) (result i32)
    (i32.store offset=384 (global.get $base) (i32.add (global.get $table_base) (i32.const 3)))
    (i32.store offset=388 (global.get $base) (call $at (i32.const 512)))
    (call $Py_BuildValue (call $at (i32.const 52)) (call $at (i32.const 384))))

  ;; NumPy may have released the interpreter's lock. It looks for an exception once its loop has returned.
  (func $raise (local $lock i32)
    (local.set $lock (call $PyGILState_Ensure))
    (call $PyErr_SetString (i32.load (global.get $OverflowError)) (call $at (i32.const 60)))
    (call $PyGILState_Release (local.get $lock)))

  (func $refuse (param i32 i32 i32 i32) (call $raise))

  ;; The address of an operand's element, among the arguments of a ufunc's loop.
  (func $element (param $arrays i32) (param $strides i32) (param $operand i32) (param $index i32) (result i32)
    (call $step (i32.load (call $word (local.get $arrays) (local.get $operand)))
      (i32.load (call $word (local.get $strides) (local.get $operand))) (local.get $index)))
  (func $step (param $from i32) (param $stride i32) (param $count i32) (result i32)
    (i32.add (local.get $from) (i32.mul (local.get $stride) (local.get $count))))

  ;; Computes each element in 64 bits, one at a time, since in a reduction each depends on the one before. The record
  ;; has the ufunc's loop for that width, its data, the number of inputs, and whether they are signed. The first
  ;; six are for `add`, `subtract` and `multiply`, which are too common to pay for that call.
  (func $elementwise (param $arrays i32) (param $sizes i32) (param $strides i32) (param $number i32)
    (local $record i32) (local $left i32) (local $inputs i32) (local $is_signed i32)
    (local $a i32) (local $b i32) (local $to i32) (local $to_stride i32) (local $x i64) (local $y i64)
    (local.set $record (call $step (call $at (i32.const 512)) (i32.const 16) (local.get $number)))
    (local.set $inputs (i32.load offset=8 (local.get $record)))
    (local.set $is_signed (i32.load offset=12 (local.get $record)))
    (local.set $left (i32.load (local.get $sizes)))
    (local.set $a (i32.load (local.get $arrays)))
    (local.set $b (i32.load offset=4 (local.get $arrays)))
    (local.set $to (i32.load (call $word (local.get $arrays) (local.get $inputs))))
    (local.set $to_stride (i32.load (call $word (local.get $strides) (local.get $inputs))))
    (loop $elements
      (br_if 1 (i32.le_s (local.get $left) (i32.const 0)))
      (local.set $x (select (i64.load32_s (local.get $a)) (i64.load32_u (local.get $a)) (local.get $is_signed)))
      (local.set $y (select (i64.load32_s (local.get $b)) (i64.load32_u (local.get $b)) (local.get $is_signed)))
      (local.set $x (block $result (result i64)
        (drop (br_if $result (i64.add (local.get $x) (local.get $y)) (i32.lt_u (local.get $number) (i32.const 2))))
        (drop (br_if $result (i64.sub (local.get $x) (local.get $y)) (i32.lt_u (local.get $number) (i32.const 4))))
        (drop (br_if $result (i64.mul (local.get $x) (local.get $y)) (i32.lt_u (local.get $number) (i32.const 6))))
        (i64.store offset=448 (global.get $base) (local.get $x))
        (i64.store offset=456 (global.get $base) (local.get $y))
        (call_indirect (param i32 i32 i32 i32) (call $at (i32.const 472)) (call $at (i32.const 484)) (call $at (i32.const 488))
          (i32.load offset=4 (local.get $record)) (i32.load (local.get $record)))
        (i64.load (call $operand (local.get $inputs)))))
      (if (call $is_too_wide (local.get $x) (local.get $is_signed)) (then (return (call $raise))))
      (i64.store32 (local.get $to) (local.get $x))
      (local.set $a (i32.add (local.get $a) (i32.load (local.get $strides))))
      (local.set $b (i32.add (local.get $b) (i32.load offset=4 (local.get $strides))))
      (local.set $to (i32.add (local.get $to) (local.get $to_stride)))
      (local.set $left (i32.sub (local.get $left) (i32.const 1)))
      (br $elements)))

  (func $is_too_wide (param $x i64) (param $is_signed i32) (result i32)
    (i64.ne (local.get $x) (select (i64.extend32_s (local.get $x)) (i64.and (local.get $x) (i64.const 0xffff_ffff)) (local.get $is_signed))))

  ;; Casts each element to 64 bits, unless its type has no cast for that since it has them already, and then to 32.
  (func $cast (param $context i32) (param $arrays i32) (param $sizes i32) (param $strides i32) (param $data i32) (result i32)
    (local $widen i32) (local $is_signed i32) (local $index i32) (local $wide i32) (local $addresses i32)
    (local.set $widen (i32.load (call $word (call $at (i32.const 832))
      (i32.load offset=16 (i32.load (i32.load offset=8 (local.get $context)))))))                        ;; descriptors[0]->type_num
    (local.set $is_signed (i32.eq (i32.const 105)
      (i32.load8_u offset=12 (i32.load offset=4 (i32.load offset=8 (local.get $context))))))             ;; descriptors[1]->kind == 'i'
    (local.set $addresses (call $at (i32.const 500)))
    (i32.store offset=4 (local.get $addresses) (call $operand (i32.const 0)))
    (loop $elements
      (if (i32.ge_s (local.get $index) (i32.load (local.get $sizes))) (then (return (i32.const 0))))
      (local.set $wide (call $element (local.get $arrays) (local.get $strides) (i32.const 0) (local.get $index)))
      (if (local.get $widen) (then
        (i32.store (local.get $addresses) (local.get $wide))
        (local.set $wide (call $operand (i32.const 0)))
        (if (call_indirect (param i32 i32 i32 i32 i32) (result i32)
              (local.get $context) (local.get $addresses) (call $at (i32.const 484)) (local.get $strides) (local.get $data) (local.get $widen))
          (then (return (i32.const -1))))))
      (if (call $is_too_wide (i64.load (local.get $wide)) (local.get $is_signed)) (then (call $raise) (return (i32.const -1))))
      (i32.store (call $element (local.get $arrays) (local.get $strides) (i32.const 1) (local.get $index)) (i32.load (local.get $wide)))
      (local.set $index (i32.add (local.get $index) (i32.const 1)))
      (br $elements))
    unreachable)

  ;; The sizes are those of the stack, and then m, n and p, in (m, n) @ (n, p). Strides come in the same order.
  (func $matmul (param $arrays i32) (param $sizes i32) (param $strides i32) (param $data i32)
    (local $index i32) (local $matrix i32) (local $row i32) (local $column i32)
    (loop $elements
      (br_if 1 (i32.ge_s (local.get $index)
        (i32.mul (i32.load (local.get $sizes)) (i32.mul (i32.load offset=4 (local.get $sizes)) (i32.load offset=12 (local.get $sizes))))))
      (local.set $column (i32.rem_u (local.get $index) (i32.load offset=12 (local.get $sizes))))
      (local.set $row (i32.div_u (local.get $index) (i32.load offset=12 (local.get $sizes))))
      (local.set $matrix (i32.div_u (local.get $row) (i32.load offset=4 (local.get $sizes))))
      (local.set $row (i32.rem_u (local.get $row) (i32.load offset=4 (local.get $sizes))))
      (call $dot
        (call $step (call $element (local.get $arrays) (local.get $strides) (i32.const 0) (local.get $matrix))
          (i32.load offset=12 (local.get $strides)) (local.get $row))
        (i32.load offset=16 (local.get $strides))
        (call $step (call $element (local.get $arrays) (local.get $strides) (i32.const 1) (local.get $matrix))
          (i32.load offset=24 (local.get $strides)) (local.get $column))
        (i32.load offset=20 (local.get $strides))
        (call $step
          (call $step (call $element (local.get $arrays) (local.get $strides) (i32.const 2) (local.get $matrix))
            (i32.load offset=28 (local.get $strides)) (local.get $row))
          (i32.load offset=32 (local.get $strides)) (local.get $column))
        (i32.load offset=8 (local.get $sizes)) (i32.const 0))
      (local.set $index (i32.add (local.get $index) (i32.const 1)))
      (br $elements)))

  (func $dot (param $a i32) (param $a_stride i32) (param $b i32) (param $b_stride i32) (param $to i32) (param $size i32) (param $array i32)
    (local $sum i64)
    (loop $terms
      (if (i32.gt_s (local.get $size) (i32.const 0)) (then
        (local.set $sum (i64.add (local.get $sum) (i64.mul (i64.load32_s (local.get $a)) (i64.load32_s (local.get $b)))))
        (local.set $a (i32.add (local.get $a) (local.get $a_stride)))
        (local.set $b (i32.add (local.get $b) (local.get $b_stride)))
        (local.set $size (i32.sub (local.get $size) (i32.const 1)))
        (br $terms))))
    (i64.store32 (local.get $to) (local.get $sum))
    (if (i64.ne (local.get $sum) (i64.extend32_s (local.get $sum))) (then (call $raise)))))
