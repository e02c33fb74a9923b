;; Gives the C library's files the meaning that they have on Linux. patch.rs says how it is applied.
;;
;; It shares some words at the far end of the main stack with hooks.py:
;;
;;     36  the working directory's descriptor, or 0 in the build    40  whether the last `open` made its file
;;     64  room for what the host answers, up to 208
;;
;;     an open file    0  the host's handle    4  how many more descriptors have it    8  its position    16  its flags
(module
  (import "stock" "__wasilibc_find_relpath_alloc" (func $find_path (param i32 i32 i32 i32 i32) (result i32)))
  (import "stock" "__wasilibc_nocwd_fstatat" (func $stat (param i32 i32 i32 i32) (result i32)))
  (import "stock" "__wasilibc_nocwd_openat_nomode" (func $open (param i32 i32 i32) (result i32)))
  (import "stock" "fcntl" (func $fcntl (param i32 i32 i32) (result i32)))
  (import "stock" "file_free" (func $file_free (param i32)))
  (import "stock" "file_seek" (func $file_seek (param i32 i64 i32) (result i64)))
  (import "stock" "ftruncate" (func $ftruncate (param i32 i64) (result i32)))
  (import "stock" "ioctl" (func $ioctl (param i32 i32 i32) (result i32)))
  (import "stock" "read" (func $read (param i32 i32 i32) (result i32)))
  (import "stock" "write" (func $write (param i32 i32 i32) (result i32)))
  (import "stock" "__errno_location" (func $errno (result i32)))
  (import "stock" "descriptor_table_get_ref" (func $entry (param i32) (result i32)))
  (import "stock" "descriptor_table_insert" (func $insert (param i32) (result i32)))
  (import "stock" "file_seek_end" (func $seek_end (param i32) (result i32)))
  (import "stock" "filesystem_method_descriptor_metadata_hash_at" (func $host_inode (param i32 i32 i32 i32 i32) (result i32)))
  (import "stock" "filesystem_method_descriptor_read" (func $host_read (param i32 i64 i64 i32 i32) (result i32)))
  (import "stock" "filesystem_method_descriptor_write" (func $host_write (param i32 i32 i64 i32 i32) (result i32)))
  (import "stock" "realloc" (func $realloc (param i32 i32) (result i32)))
  (import "stock" "strlen" (func $strlen (param i32) (result i32)))
  (import "stock" "translate_error" (func $translate_error (param i32)))
  (import "stock" "wasip2_list_u8_free" (func $free_list (param i32)))
  (memory 0)

  (func $fail (param $number i32) (result i32)
    (i32.store (call $errno) (local.get $number))
    (i32.const -1))

  (func $fail_as_host (result i32)
    (call $translate_error (i32.const 96))
    (i32.const -1))

  ;; Says which directory a path starts from, and copies the rest of it into a buffer that may grow. The original
  ;; takes the empty path for ".", and joins a relative one to the name that the working directory once had.
  (func (export "__wasilibc_find_relpath_alloc")
    (param $path i32) (param $prefix i32) (param $buffer i32) (param $room i32) (param $may_grow i32) (result i32)
    (local $size i32) (local $grown i32)
    (if (i32.eqz (i32.or (i32.load8_u (local.get $path)) (i32.load (i32.const 36))))
      (then (return (call $fail (i32.const 44)))))  ;; ENOENT, as the host says once there is a descriptor
    (if (i32.or (i32.eq (i32.load8_u (local.get $path)) (i32.const 0x2f))
          (i32.or (i32.eqz (i32.load (i32.const 36))) (i32.eqz (local.get $may_grow))))
      (then (return
        (call $find_path (local.get $path) (local.get $prefix) (local.get $buffer) (local.get $room) (local.get $may_grow)))))
    (local.set $size (i32.add (call $strlen (local.get $path)) (i32.const 1)))
    (if (i32.gt_u (local.get $size) (i32.load (local.get $room)))
      (then
        (if (i32.eqz (local.tee $grown (call $realloc (i32.load (local.get $buffer)) (local.get $size))))
          (then (return (call $fail (i32.const 48)))))  ;; ENOMEM
        (i32.store (local.get $buffer) (local.get $grown))
        (i32.store (local.get $room) (local.get $size))))
    (memory.copy (i32.load (local.get $buffer)) (local.get $path) (local.get $size))
    (i32.store (local.get $prefix) (i32.const 20))  ;; an empty string
    (i32.load (i32.const 36)))

  ;; The original follows a link for everything but the inode.
  (func (export "__wasilibc_nocwd_fstatat") (param $dir i32) (param $path i32) (param $out i32) (param $flags i32) (result i32)
    (if (call $stat (local.get $dir) (local.get $path) (local.get $out) (local.get $flags)) (then (return (i32.const -1))))
    (if (i32.and (local.get $flags) (i32.const 1)) (then (return (i32.const 0))))  ;; AT_SYMLINK_NOFOLLOW
    (i32.store (i32.const 64) (local.get $path))
    (i32.store (i32.const 68) (call $strlen (local.get $path)))
    (if (i32.eqz
          (call $host_inode (i32.load (call $file (local.get $dir))) (i32.const 1) (i32.const 64) (i32.const 80) (i32.const 96)))
      (then (return (call $fail_as_host))))
    (i64.store offset=8 (local.get $out) (i64.load (i32.const 80)))
    (i32.const 0))

  (func (export "__wasilibc_nocwd_openat_nomode") (param $dir i32) (param $path i32) (param $flags i32) (result i32)
    (i32.store (i32.const 40)
      (if (result i32) (i32.and (local.get $flags) (i32.const 0x1000))  ;; O_CREAT
        (then (i32.ne (call $stat (local.get $dir) (local.get $path) (i32.const 64) (i32.const 0)) (i32.const 0)))
        (else (i32.const 0))))
    (call $open (local.get $dir) (local.get $path) (local.get $flags)))

  ;; The open file of a descriptor, or 0 with the error for one that has no position.
  (func $file (param $descriptor i32) (result i32) (local $entry i32)
    (if (i32.eqz (local.tee $entry (call $entry (local.get $descriptor)))) (then (return (i32.const 0))))
    (if (i32.load offset=20 (i32.load offset=4 (local.get $entry)))  ;; its method `get_file`
      (then (return (i32.load (local.get $entry)))))
    (i32.store (call $errno) (i32.const 70))  ;; ESPIPE
    (i32.const 0))

  (func $may_write (param $file i32) (result i32)
    (i32.and (i32.load offset=16 (local.get $file)) (i32.const 0x1000_0000)))

  ;; The originals use WASI's streams. Those have positions of their own, move 64 KiB at most, and hide why they fail.
  (func (export "read") (param $descriptor i32) (param $bytes i32) (param $count i32) (result i32) (local $file i32)
    (if (i32.eqz (local.tee $file (call $file (local.get $descriptor))))
      (then (return (call $read (local.get $descriptor) (local.get $bytes) (local.get $count)))))
    (local.set $count (call $pread (local.get $descriptor) (local.get $bytes) (local.get $count) (i64.load offset=8 (local.get $file))))
    (if (i32.gt_s (local.get $count) (i32.const 0)) (then (call $advance (local.get $file) (local.get $count))))
    (local.get $count))

  (func $advance (param $file i32) (param $count i32)
    (i64.store offset=8 (local.get $file) (i64.add (i64.load offset=8 (local.get $file)) (i64.extend_i32_u (local.get $count)))))

  (func $pread (export "pread") (param $descriptor i32) (param $bytes i32) (param $count i32) (param $at i64) (result i32)
    (local $file i32) (local $done i32)
    (if (i64.lt_s (local.get $at) (i64.const 0)) (then (return (call $fail (i32.const 28)))))  ;; EINVAL
    (if (i32.eqz (local.tee $file (call $file (local.get $descriptor)))) (then (return (i32.const -1))))
    ;; The host gives the address and the length of some bytes, and whether the file has ended.
    (loop $pieces
      (if (i32.eqz
            (call $host_read (i32.load (local.get $file)) (i64.extend_i32_u (i32.sub (local.get $count) (local.get $done)))
              (i64.add (local.get $at) (i64.extend_i32_u (local.get $done))) (i32.const 64) (i32.const 96)))
        (then (return (call $fail_as_host))))
      (memory.copy (i32.add (local.get $bytes) (local.get $done)) (i32.load (i32.const 64)) (i32.load (i32.const 68)))
      (local.set $done (i32.add (local.get $done) (i32.load (i32.const 68))))
      (call $free_list (i32.const 64))
      (br_if $pieces (i32.and (i32.lt_u (local.get $done) (local.get $count)) (i32.eqz (i32.load8_u (i32.const 72))))))
    (local.get $done))

  (func $write_file (param $file i32) (param $bytes i32) (param $count i32) (result i32)
    (if (i32.eqz (call $may_write (local.get $file))) (then (return (call $fail (i32.const 8)))))  ;; EBADF
    (if (i32.eqz (local.get $count)) (then (return (i32.const 0))))
    (if (i32.and (i32.load offset=16 (local.get $file)) (i32.const 1))  ;; O_APPEND
      (then (if (i32.lt_s (call $seek_end (local.get $file)) (i32.const 0)) (then (return (i32.const -1))))))
    (i32.store (i32.const 64) (local.get $bytes))
    (i32.store (i32.const 68) (local.get $count))
    (if (i32.eqz
          (call $host_write (i32.load (local.get $file)) (i32.const 64) (i64.load offset=8 (local.get $file)) (i32.const 80) (i32.const 96)))
      (then (return (call $fail_as_host))))
    (call $advance (local.get $file) (local.get $count))
    (local.get $count))

  (func (export "write") (param $descriptor i32) (param $bytes i32) (param $count i32) (result i32)
    (local $file i32) (local $done i32) (local $left i32) (local $moved i32)
    (if (local.tee $file (call $file (local.get $descriptor)))
      (then (return (call $write_file (local.get $file) (local.get $bytes) (local.get $count)))))
    ;; Anything else is a stream. It gets 64 KiB at a time, until all is written or a piece falls short.
    (loop $pieces
      (local.set $left (i32.sub (local.get $count) (local.get $done)))
      (local.set $moved
        (call $write (local.get $descriptor) (i32.add (local.get $bytes) (local.get $done))
          (select (local.get $left) (i32.const 65536) (i32.lt_u (local.get $left) (i32.const 65536)))))
      (if (i32.lt_s (local.get $moved) (i32.const 0))
        (then (return (select (local.get $done) (i32.const -1) (local.get $done)))))
      (local.set $done (i32.add (local.get $done) (local.get $moved)))
      (br_if $pieces (i32.and (i32.eq (local.get $moved) (i32.const 65536)) (i32.lt_u (local.get $done) (local.get $count)))))
    (local.get $done))

  (func (export "pwrite") (param $descriptor i32) (param $bytes i32) (param $count i32) (param $at i64) (result i32)
    (local $file i32) (local $position i64)
    (if (i64.lt_s (local.get $at) (i64.const 0)) (then (return (call $fail (i32.const 28)))))  ;; EINVAL
    (if (i32.eqz (local.tee $file (call $file (local.get $descriptor)))) (then (return (i32.const -1))))
    (local.set $position (i64.load offset=8 (local.get $file)))
    (i64.store offset=8 (local.get $file) (local.get $at))
    (call $write_file (local.get $file) (local.get $bytes) (local.get $count))
    (i64.store offset=8 (local.get $file) (local.get $position)))

  (func (export "ftruncate") (param $descriptor i32) (param $length i64) (result i32) (local $file i32)
    (if (local.tee $file (call $file (local.get $descriptor)))
      (then (if (i32.eqz (call $may_write (local.get $file))) (then (return (call $fail (i32.const 28)))))))  ;; EINVAL
    (call $ftruncate (local.get $descriptor) (local.get $length)))

  ;; With `O_APPEND`, the original would first move to the end.
  (func (export "file_seek") (param $file i32) (param $offset i64) (param $whence i32) (result i64) (local $flags i32) (local $position i64)
    (local.set $flags (i32.load offset=16 (local.get $file)))
    (local.set $position (i64.load offset=8 (local.get $file)))
    (i32.store offset=16 (local.get $file) (i32.and (local.get $flags) (i32.const -2)))
    (local.set $offset (call $file_seek (local.get $file) (local.get $offset) (local.get $whence)))
    (i32.store offset=16 (local.get $file) (local.get $flags))
    (if (i64.lt_s (local.get $offset) (i64.const 0)) (then (i64.store offset=8 (local.get $file) (local.get $position))))
    (local.get $offset))

  (func (export "fcntl") (param $descriptor i32) (param $command i32) (param $rest i32) (result i32) (local $file i32)
    (if (local.tee $file (call $file (local.get $descriptor)))
      (then
        (if (i32.eqz (local.get $command))  ;; F_DUPFD
          (then
            (i32.store offset=4 (local.get $file) (i32.add (i32.load offset=4 (local.get $file)) (i32.const 1)))
            (i64.store (i32.const 64) (i64.load align=4 (call $entry (local.get $descriptor))))
            (return (call $insert (i32.const 64)))))
        ;; Locks on records keep only other processes out, and there is none. The numbers are SQLite's.
        (if (i32.eq (local.get $command) (i32.const 12))  ;; F_GETLK gives F_UNLCK.
          (then (i32.store16 (i32.load (local.get $rest)) (i32.const 2)) (return (i32.const 0))))
        (if (i32.eq (local.get $command) (i32.const 13)) (then (return (i32.const 0))))))  ;; F_SETLK
    (call $fcntl (local.get $descriptor) (local.get $command) (local.get $rest)))

  ;; The original does not look whether the descriptor is open.
  (func (export "ioctl") (param $descriptor i32) (param i32 i32) (result i32)
    (if (i32.eqz (call $entry (local.get $descriptor))) (then (return (i32.const -1))))
    (call $ioctl (local.get $descriptor) (local.get 1) (local.get 2)))

  (func (export "file_free") (param $file i32)
    (if (i32.load offset=4 (local.get $file))
      (then (i32.store offset=4 (local.get $file) (i32.sub (i32.load offset=4 (local.get $file)) (i32.const 1))))
      (else (call $file_free (local.get $file))))))
