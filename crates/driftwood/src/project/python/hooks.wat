;; Has CPython and its SQLite call the SDK's Python where WASI falls short. patch.rs says how it is applied.
;;
;; It shares some words at the far end of the main stack with hooks.py, which also numbers the hooks:
;;
;;     32  the list of hooks, or 0 in the build    40  whether the last `open` made its file
;;     44  how many connections wait for a lock    48  the message about a write-ahead log
(module
  (import "stock" "_Py_dup" (func $_Py_dup (param i32) (result i32)))
  (import "stock" "_io_FileIO___init__" (func $open_file (param i32 i32 i32) (result i32)))
  (import "stock" "_pystat_fromstructstat" (func $stat_result (param i32 i32) (result i32)))
  (import "stock" "dotlockIoFinderImpl" (func $dot_file_methods (param i32 i32) (result i32)))
  (import "stock" "sqlite3Close" (func $close (param i32 i32) (result i32)))
  (import "stock" "sqlite3LockAndPrepare" (func $prepare (param i32 i32 i32 i32 i32 i32 i32) (result i32)))
  (import "stock" "sqlite3ParseUri" (func $parse_uri (param i32 i32 i32 i32 i32 i32) (result i32)))
  (import "stock" "sqlite3_backup_init" (func $backup_init (param i32 i32 i32 i32) (result i32)))
  (import "stock" "sqlite3_blob_open" (func $blob_open (param i32 i32 i32 i32 i64 i32 i32) (result i32)))
  (import "stock" "sqlite3_errmsg" (func $errmsg (param i32) (result i32)))
  (import "stock" "sqlite3_finalize" (func $finalize (param i32) (result i32)))
  (import "stock" "sqlite3_reset" (func $reset (param i32) (result i32)))
  (import "stock" "sqlite3_step" (func $step (param i32) (result i32)))
  (import "stock" "sqliteDefaultBusyCallback" (func $on_busy (param i32 i32) (result i32)))
  (import "stock" "unixGetTempname" (func $temporary_name (param i32 i32) (result i32)))
  (import "stock" "unixOpen" (func $open (param i32 i32 i32 i32 i32) (result i32)))
  (import "stock" "unixRead" (func $read (param i32 i32 i32 i64) (result i32)))
  (import "stock" "_Py_fstat" (func $_Py_fstat (param i32 i32) (result i32)))
  (import "stock" "fcntl" (func $fcntl (param i32 i32 i32) (result i32)))
  (import "stock" "sqlite3_db_handle" (func $connection_of (param i32) (result i32)))
  (import "stock" "sqlite3_extended_errcode" (func $errcode (param i32) (result i32)))
  (import "stock" "PyErr_GetRaisedException" (func $PyErr_GetRaisedException (result i32)))
  (import "stock" "PyErr_SetRaisedException" (func $PyErr_SetRaisedException (param i32)))
  (import "stock" "PyErr_WriteUnraisable" (func $PyErr_WriteUnraisable (param i32)))
  (import "stock" "PyGILState_Ensure" (func $PyGILState_Ensure (result i32)))
  (import "stock" "PyGILState_Release" (func $PyGILState_Release (param i32)))
  (import "stock" "PyList_GetItem" (func $PyList_GetItem (param i32 i32) (result i32)))
  (import "stock" "PyLong_AsUnsignedLongMask" (func $PyLong_AsUnsignedLongMask (param i32) (result i32)))
  (import "stock" "PyLong_FromUnsignedLong" (func $PyLong_FromUnsignedLong (param i32) (result i32)))
  (import "stock" "PyObject_CallOneArg" (func $PyObject_CallOneArg (param i32 i32) (result i32)))
  (import "stock" "Py_DecRef" (func $Py_DecRef (param i32)))
  (memory 0)

  ;; A hook takes a word and returns one. This gives -1 if it has raised, and 0 in the build.
  (func $hook (param $number i32) (param $word i32) (result i32) (local $argument i32) (local $answer i32)
    (if (i32.eqz (i32.load (i32.const 32))) (then (return (i32.const 0))))
    (if (i32.eqz (local.tee $argument (call $PyLong_FromUnsignedLong (local.get $word)))) (then (return (i32.const -1))))
    (local.set $answer
      (call $PyObject_CallOneArg (call $PyList_GetItem (i32.load (i32.const 32)) (local.get $number)) (local.get $argument)))
    (call $Py_DecRef (local.get $argument))
    (if (i32.eqz (local.get $answer)) (then (return (i32.const -1))))
    (call $PyLong_AsUnsignedLongMask (local.get $answer))
    (call $Py_DecRef (local.get $answer)))

  ;; SQLite runs without the interpreter's lock, or while an exception is on its way, and can pass none on.
  (func $sqlite_hook (param $number i32) (param $word i32) (result i32) (local $lock i32) (local $raised i32)
    (local.set $lock (call $PyGILState_Ensure))
    (local.set $raised (call $PyErr_GetRaisedException))
    (if (i32.eq (local.tee $word (call $hook (local.get $number) (local.get $word))) (i32.const -1))
      (then (call $PyErr_WriteUnraisable (i32.const 0))))
    (call $PyErr_SetRaisedException (local.get $raised))
    (call $PyGILState_Release (local.get $lock))
    (local.get $word))

  (func (export "_pystat_fromstructstat") (param $module i32) (param $stat i32) (result i32)
    (if (call $hook (i32.const 0) (local.get $stat)) (then (return (i32.const 0))))  ;; STAT
    (call $stat_result (local.get $module) (local.get $stat)))

  (func (export "_io_FileIO___init__") (param $file i32) (param i32 i32) (result i32)
    (i32.store (i32.const 40) (i32.const 0))
    (if (call $open_file (local.get $file) (local.get 1) (local.get 2)) (then (return (i32.const -1))))
    (if (result i32) (i32.load (i32.const 40))
      (then (call $hook (i32.const 1) (i32.load offset=8 (local.get $file))))  ;; MADE, with the descriptor
      (else (i32.const 0))))

  ;; The original only raises.
  (func (export "_Py_dup") (param $descriptor i32) (result i32) (local $new i32)
    (if (call $_Py_fstat (local.get $descriptor) (i32.const 64)) (then (return (i32.const -1))))  ;; in files.wat's room
    (if (result i32) (i32.lt_s (local.tee $new (call $fcntl (local.get $descriptor) (i32.const 0) (i32.const 0))) (i32.const 0))
      (then (call $_Py_dup (local.get $descriptor)))
      (else (local.get $new))))

  ;; For WASI, SQLite locks a database by making a directory. Its methods for Linux are compiled in all the same, this
  ;; far before those. They settle in memory what the connections of one process may do.
  (func (export "dotlockIoFinderImpl") (param i32 i32) (result i32)
    (i32.sub (call $dot_file_methods (local.get 0) (local.get 1)) (i32.const 540)))

  ;; The thread that has a lock must run while another waits for it.
  (func (export "unixSleep") (param $vfs i32) (param $us i32) (result i32)
    (drop (call $sqlite_hook (i32.const 2) (local.get $us)))  ;; SLEEP
    (local.get $us))

  (func (export "sqliteDefaultBusyCallback") (param $connection i32) (param $count i32) (result i32)
    (if (call $sqlite_hook (i32.const 3) (local.get $connection)) (then (return (i32.const 0))))  ;; OCCUPY
    (call $on_busy (local.get $connection) (local.get $count))
    (drop (call $sqlite_hook (i32.const 4) (local.get $connection))))  ;; VACATE

  ;; SQLite has no mutexes here, so this keeps other threads out of a connection that waits.
  (func $enter (param $connection i32) (result i32)
    (if (i32.load (i32.const 44)) (then (drop (call $sqlite_hook (i32.const 5) (local.get $connection)))))  ;; ENTER
    (local.get $connection))
  (func $enter_by (param $statement i32) (result i32)
    (drop (call $enter (call $connection_of (local.get $statement))))
    (local.get $statement))

  (func (export "sqlite3_step") (param i32) (result i32) (call $step (call $enter_by (local.get 0))))
  (func (export "sqlite3_reset") (param i32) (result i32) (call $reset (call $enter_by (local.get 0))))
  (func (export "sqlite3_finalize") (param i32) (result i32) (call $finalize (call $enter_by (local.get 0))))
  (func (export "sqlite3Close") (param i32 i32) (result i32) (call $close (call $enter (local.get 0)) (local.get 1)))
  (func (export "sqlite3_backup_init") (param i32 i32 i32 i32) (result i32)
    (call $backup_init (call $enter (local.get 0)) (local.get 1) (call $enter (local.get 2)) (local.get 3)))
  (func (export "sqlite3LockAndPrepare") (param i32 i32 i32 i32 i32 i32 i32) (result i32)
    (call $prepare (call $enter (local.get 0)) (local.get 1) (local.get 2) (local.get 3) (local.get 4) (local.get 5) (local.get 6)))
  (func (export "sqlite3_blob_open") (param i32 i32 i32 i32 i64 i32 i32) (result i32)
    (call $blob_open (call $enter (local.get 0)) (local.get 1) (local.get 2) (local.get 3) (local.get 4) (local.get 5) (local.get 6)))

  (func (export "unixOpen") (param $vfs i32) (param $path i32) (param i32 i32 i32) (result i32) (local $error i32)
    (i32.store (i32.const 40) (i32.const 0))
    (local.set $error (call $open (local.get $vfs) (local.get $path) (local.get 2) (local.get 3) (local.get 4)))
    (block $no_new_name
      (br_if $no_new_name (i32.or (local.get $error) (i32.eqz (i32.load (i32.const 40)))))
      (br_if $no_new_name (i32.or (i32.eqz (local.get $path)) (i32.and (local.get 3) (i32.const 8))))  ;; SQLITE_OPEN_DELETEONCLOSE
      (drop (call $sqlite_hook (i32.const 9) (local.get $path))))  ;; MADE_BY_SQLITE
    (local.get $error))

  (func (export "unixGetTempname") (param $room i32) (param $name i32) (result i32) (local $error i32)
    (if (i32.eqz (local.tee $error (call $temporary_name (local.get $room) (local.get $name))))
      (then (drop (call $sqlite_hook (i32.const 6) (local.get $name)))))  ;; TEMPORARY
    (local.get $error))

  (func (export "sqlite3ParseUri") (param $vfs i32) (param $uri i32) (param $flags i32) (param i32 i32 i32) (result i32) (local $other i32)
    (if (i32.and (i32.ne (local.get $uri) (i32.const 0)) (i32.shr_u (i32.load (local.get $flags)) (i32.const 6)))  ;; SQLITE_OPEN_URI
      (then (local.set $other (call $sqlite_hook (i32.const 7) (local.get $uri)))))  ;; URI
    (if (i32.eq (local.get $other) (i32.const -1)) (then (return (i32.const 7))))  ;; SQLITE_NOMEM
    ;; ATTACH and VACUUM INTO pass their connection's VFS and flags, and must not inherit a `memdb` that only the hook chose.
    ;; So such a connection gets SQLITE_OPEN_SHAREDCACHE, which this SQLite ignores. A new one passes no VFS, and is parameter 3.
    (if (i32.and (i32.ne (local.get $other) (i32.const 0)) (i32.eqz (local.get $vfs)))
      (then (i32.store offset=60 (local.get 3) (i32.or (i32.load offset=60 (local.get 3)) (i32.const 0x2_0000)))))  ;; `openFlags`
    (if (i32.and (i32.load (local.get $flags)) (i32.const 0x2_0000)) (then (local.set $vfs (i32.const 0))))
    (call $parse_uri (local.get $vfs) (select (local.get $other) (local.get $uri) (local.get $other)) (local.get $flags)
      (local.get 3) (local.get 4) (local.get 5)))

  ;; Bytes 18 and 19 of a database are 2 in WAL mode, which this SQLite lacks. Nothing else differs if the log is empty.
  (func (export "unixRead") (param $file i32) (param $bytes i32) (param $count i32) (param $at i64) (result i32) (local $error i32)
    (local.set $error (call $read (local.get $file) (local.get $bytes) (local.get $count) (local.get $at)))
    (block $ordinary
      (br_if $ordinary (i32.or (i64.ne (local.get $at) (i64.const 0)) (i32.lt_u (local.get $count) (i32.const 512))))  ;; no page
      (br_if $ordinary (i64.ne (i64.load align=1 (local.get $bytes)) (i64.const 0x6620_6574_694c_5153)))  ;; "SQLite f"
      (br_if $ordinary (i32.ne (i32.load16_u offset=18 align=1 (local.get $bytes)) (i32.const 0x0202)))
      (if (call $sqlite_hook (i32.const 8) (i32.load offset=32 (local.get $file)))  ;; HAS_LOG, with the path
        (then (return (i32.const 1294))))  ;; SQLITE_CANTOPEN_DIRTYWAL
      (i32.store16 offset=18 align=1 (local.get $bytes) (i32.const 0x0101)))
    (local.get $error))

  (func (export "sqlite3_errmsg") (param $connection i32) (result i32)
    (if (result i32) (i32.eq (call $errcode (local.get $connection)) (i32.const 1294))
      (then (i32.load (i32.const 48)))
      (else (call $errmsg (local.get $connection))))))
