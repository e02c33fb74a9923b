"""Archives, temporary files and SQLite. ../../files has the single calls."""

import contextlib
import os
import shutil
import sqlite3
import tarfile
import tempfile
import threading
import zipfile
from pathlib import Path

IS_PROGRAM = os.uname().sysname == "wasi"
top = tempfile.TemporaryDirectory(dir="/workspace" if IS_PROGRAM else None)
os.chdir(top.name)
os.umask(0o22)


def outcome(work):
    try:
        return work()
    except (OSError, sqlite3.Error) as error:
        return type(error).__name__ if isinstance(error, OSError) else str(error)


def database(name, rows=3):
    db = sqlite3.connect(name, timeout=0, check_same_thread=False)
    db.execute("create table notes(x)")
    db.executemany("insert into notes values(?)", ((f"{n * 7919 % rows:01000}",) for n in range(rows)))
    db.commit()
    return db


def count(name, **options):
    with contextlib.closing(sqlite3.connect(name, timeout=0, **options)) as db:
        return outcome(lambda: db.execute("select count(*) from notes").fetchone())


def case_the_empty_path_is_no_tree():
    Path("kept").touch()
    return os.path.isdir(""), outcome(lambda: shutil.rmtree("")), os.path.exists("kept")


def case_a_file_is_not_copied_onto_a_link_to_itself():
    Path("real").write_text("precious")
    os.symlink("real", "link")
    return outcome(lambda: shutil.copyfile("real", "link")), Path("real").read_text()


def case_archives_keep_permissions_and_times():
    os.makedirs("tree/private", 0o700)
    shutil.copy2(__file__, "tree/run")
    zipped = zipfile.ZipFile(shutil.make_archive("packed", "zip", "tree")).getinfo("private/").external_attr >> 16
    os.chmod("tree/run", 0o750)
    os.utime("tree/run", (7, 7))
    with tarfile.open(shutil.make_archive("packed", "gztar", "tree")) as archive:
        archive.extraction_filter = lambda member, _: member
        archive.extractall("unpacked")
    return zipped, [(it.name, it.stat().st_mode, it.stat().st_mtime == 7) for it in sorted(Path("unpacked").iterdir())]


def case_temporary_files_are_private():
    with tempfile.NamedTemporaryFile() as file:
        return os.stat(file.name).st_mode, os.stat(".").st_mode


def case_readers_share_a_database_with_each_other_and_with_a_writer_until_it_commits():
    with contextlib.closing(database("shared.db")) as db, contextlib.closing(sqlite3.connect("shared.db")) as other:
        Path("shared.db.lock").touch()
        rows = other.execute("select x from notes")
        results = [count("shared.db")]
        db.execute("insert into notes values(0)")
        results += [count("shared.db"), outcome(db.commit)]
        rows.close()
        return results, outcome(db.commit), count("shared.db")


def case_an_attached_databases_lock_is_respected_under_any_name():
    database("attached.db").close()
    os.link("attached.db", "twin.db")
    with contextlib.closing(sqlite3.connect(":memory:")) as db:
        db.execute("attach 'attached.db' as other")
        db.executemany("insert into notes values(?)", [("x" * 1000,)] * 5000)
        results = count("attached.db"), count("twin.db"), outcome(db.commit), count("attached.db")
        return results, db.execute("pragma other.integrity_check").fetchall()


def case_threads_wait_for_a_lock_even_in_one_connection():
    holder, begun = database("waited.db"), threading.Semaphore(0)
    waiter = sqlite3.connect("waited.db", timeout=60, check_same_thread=False, isolation_level=None)
    holder.execute("begin exclusive")

    def insert(number):
        begun.release()
        waiter.execute(f"insert into notes values({number})")

    # Natively a second thread may wait for the connection with the interpreter's lock, and so hold up the holder.
    threads = [threading.Thread(target=insert, args=[number]) for number in range(3 if IS_PROGRAM else 1)]
    for thread in threads:
        thread.start()
        begun.acquire()
    holder.close()
    for thread in threads:
        thread.join()
    waiter.close()
    return count("waited.db")[0] - len(threads)


def case_a_database_in_memory_can_be_shared():
    results = []
    for uri in ("file:one?mode=memory&cache=shared", "file::memory:?cache=shared", "file:two?mode=memory"):
        with contextlib.closing(sqlite3.connect(uri, uri=True)) as db:
            db.execute("create table notes(x)")
            results.append(count(uri, uri=True))
        results.append(count(uri, uri=True))
    return results


def case_a_shared_database_in_memory_reads_and_writes_files():
    database("old.db").close()
    with contextlib.closing(sqlite3.connect("file:saved?mode=memory&cache=shared", uri=True)) as db:
        db.executescript("""
            create table notes(x); insert into notes values(0); vacuum; vacuum into 'saved.db';
            attach 'old.db' as old; create table if not exists old.notes(x); insert into old.notes values(0);
            attach 'file:beside?mode=memory&cache=shared' as beside; create table beside.notes(x);
        """)
        return count("saved.db"), count("old.db"), count("file:beside?mode=memory&cache=shared", uri=True)


def case_a_vfs_that_the_program_chose_is_inherited():
    with contextlib.closing(sqlite3.connect("file:/chosen?vfs=memdb", uri=True)) as db:
        db.executescript("attach 'unsaved.db' as other; create table other.notes(x)")
    return os.path.exists("unsaved.db")


def in_wal_mode(name):
    database(name).close()
    with open(name, "r+b") as file:
        os.pwrite(file.fileno(), b"\2\2", 18)


def case_a_database_in_wal_mode_opens():
    in_wal_mode("wal.db")
    with contextlib.closing(sqlite3.connect("wal.db")) as db, db:
        db.execute("insert into notes values(0)")
    return count("wal.db")


def case_a_log_that_cannot_be_read_is_named():
    in_wal_mode("logged.db")
    Path("logged.db-wal").write_bytes(bytes(100))
    return not IS_PROGRAM or "no WAL mode" in count("logged.db")


def case_a_table_that_is_larger_than_tmp_is_sorted_and_vacuumed():
    with contextlib.closing(database("large.db", 36_000)) as db:
        return outcome(lambda: (int(db.execute("select x from notes order by x").fetchone()[0]), db.execute("vacuum").rowcount))


def case_a_database_is_found_from_a_directory_that_has_moved():
    os.mkdir("before")
    os.chdir("before")
    os.rename("../before", "../after")
    database("moved.db").close()
    os.chdir("..")
    return os.listdir("after")


def case_a_database_and_its_journal_obey_the_umask():
    os.umask(0o77)
    with contextlib.closing(database("private.db")) as db:
        os.umask(0o22)
        db.executescript("begin; insert into notes values(0)")
        return [oct(os.stat(name).st_mode) for name in ("private.db", "private.db-journal")]


def case_a_descriptor_is_listed():
    os.makedirs("listed/inner")
    descriptor = os.open("listed", os.O_RDONLY)
    os.rename("listed", "renamed")
    return os.listdir(descriptor), os.listdir(descriptor), os.listdir("renamed"), os.close(descriptor)


at_the_end = top.cleanup
