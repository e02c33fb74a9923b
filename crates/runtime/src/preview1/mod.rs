//! WASI 0.1 and the `driftwood` imports: pointers and descriptors over the [`Host`].

mod descriptors;
mod errno;
mod fd;
mod file;
mod memory;
mod path;
mod poll;
mod process;
mod sock;

use std::task::Poll;

use wasmparser::ValType;
use wasmtime::{Caller, Linker};

pub(crate) use self::descriptors::Descriptors;
use self::errno::Stop;
use self::memory::Memory;
use crate::guest::{Context, Exited, host_call};
use crate::host::Host;
use crate::recorder::{Import, State};

const WASI: &str = "wasi_snapshot_preview1";
const DRIFTWOOD: &str = "driftwood";

/// One attempt at one call.
struct Call<'a> {
    host: &'a mut Host,
    fds: &'a mut Descriptors,
    memory: Memory<'a>,
}

type Done = Result<(), Stop>;

/// Parameter and result types.
pub(crate) type Signature = (&'static [ValType], &'static [ValType]);

/// Lists the imports that return an errno. Each is the method of [`Call`] with its name.
macro_rules! imports {
    (@type u32) => { ValType::I32 };
    (@type u64) => { ValType::I64 };
    ($($module:ident $name:ident($($arg:ident: $type:ident),*);)*) => {
        /// The type of an import, if there is one of that name.
        pub(crate) fn signature(module: &str, name: &str) -> Option<Signature> {
            match (module, name) {
                (WASI, "proc_exit") => Some((&[ValType::I32], &[])),
                $(($module, stringify!($name)) => Some((&[$(imports!(@type $type)),*], &[ValType::I32])),)*
                _ => None,
            }
        }

        pub(crate) fn add_to_linker(linker: &mut Linker<Context>) -> wasmtime::Result<()> {
            $(
                let name = stringify!($name);
                let import = Import::new(name, matches!(name, "clock_time_get" | "poll_oneoff"));
                linker.func_wrap_async($module, name, move |caller, ($($arg,)*): ($($type,)*)| {
                    Box::new(call(caller, import, [$($arg.into()),*], move |call| call.$name($($arg),*)))
                })?;
            )*
            linker.func_wrap_async(WASI, "proc_exit", |caller, (code,)| Box::new(proc_exit(caller, code)))?;
            Ok(())
        }
    };
}

imports! {
    WASI args_get(a: u32, b: u32);
    WASI args_sizes_get(a: u32, b: u32);
    WASI clock_res_get(a: u32, b: u32);
    WASI clock_time_get(a: u32, b: u64, c: u32);
    WASI environ_get(a: u32, b: u32);
    WASI environ_sizes_get(a: u32, b: u32);
    WASI fd_advise(a: u32, b: u64, c: u64, d: u32);
    WASI fd_allocate(a: u32, b: u64, c: u64);
    WASI fd_close(a: u32);
    WASI fd_datasync(a: u32);
    WASI fd_fdstat_get(a: u32, b: u32);
    WASI fd_fdstat_set_flags(a: u32, b: u32);
    WASI fd_fdstat_set_rights(a: u32, b: u64, c: u64);
    WASI fd_filestat_get(a: u32, b: u32);
    WASI fd_filestat_set_size(a: u32, b: u64);
    WASI fd_filestat_set_times(a: u32, b: u64, c: u64, d: u32);
    WASI fd_pread(a: u32, b: u32, c: u32, d: u64, e: u32);
    WASI fd_prestat_dir_name(a: u32, b: u32, c: u32);
    WASI fd_prestat_get(a: u32, b: u32);
    WASI fd_pwrite(a: u32, b: u32, c: u32, d: u64, e: u32);
    WASI fd_read(a: u32, b: u32, c: u32, d: u32);
    WASI fd_readdir(a: u32, b: u32, c: u32, d: u64, e: u32);
    WASI fd_renumber(a: u32, b: u32);
    WASI fd_seek(a: u32, b: u64, c: u32, d: u32);
    WASI fd_sync(a: u32);
    WASI fd_tell(a: u32, b: u32);
    WASI fd_write(a: u32, b: u32, c: u32, d: u32);
    WASI path_create_directory(a: u32, b: u32, c: u32);
    WASI path_filestat_get(a: u32, b: u32, c: u32, d: u32, e: u32);
    WASI path_filestat_set_times(a: u32, b: u32, c: u32, d: u32, e: u64, f: u64, g: u32);
    WASI path_link(a: u32, b: u32, c: u32, d: u32, e: u32, f: u32, g: u32);
    WASI path_open(a: u32, b: u32, c: u32, d: u32, e: u32, f: u64, g: u64, h: u32, i: u32);
    WASI path_readlink(a: u32, b: u32, c: u32, d: u32, e: u32, f: u32);
    WASI path_remove_directory(a: u32, b: u32, c: u32);
    WASI path_rename(a: u32, b: u32, c: u32, d: u32, e: u32, f: u32);
    WASI path_symlink(a: u32, b: u32, c: u32, d: u32, e: u32);
    WASI path_unlink_file(a: u32, b: u32, c: u32);
    WASI poll_oneoff(a: u32, b: u32, c: u32, d: u32);
    WASI proc_raise(a: u32);
    WASI random_get(a: u32, b: u32);
    WASI sched_yield();
    WASI sock_accept(a: u32, b: u32, c: u32);
    WASI sock_recv(a: u32, b: u32, c: u32, d: u32, e: u32, f: u32);
    WASI sock_send(a: u32, b: u32, c: u32, d: u32, e: u32);
    WASI sock_shutdown(a: u32, b: u32);
    DRIFTWOOD connect(a: u32, b: u32, c: u32);
    DRIFTWOOD dial(a: u32, b: u32, c: u32);
    DRIFTWOOD dialled(a: u32);
    DRIFTWOOD encrypts(a: u32, b: u32, c: u32);
    DRIFTWOOD listen(a: u32);
}

async fn call<const N: usize>(
    mut caller: Caller<'_, Context>,
    import: Import,
    args: [u64; N],
    body: impl Fn(&mut Call<'_>) -> Done,
) -> wasmtime::Result<u32> {
    let attempt = move |state: &mut State, memory: &mut [u8]| {
        let State { host, preview1: fds, .. } = state;
        let errno = match body(&mut Call { host, fds, memory: Memory(memory) }) {
            Ok(()) => 0,
            Err(Stop::Errno(errno)) => errno as u32,
            Err(Stop::Block) => return Poll::Pending,
        };
        args.into_iter().chain([errno.into()]).for_each(|word| host.add_to_digest(word));
        Poll::Ready(errno)
    };
    Ok(host_call(&mut caller, import, attempt).await?.unwrap_or_default())
}

async fn proc_exit(mut caller: Caller<'_, Context>, code: i32) -> wasmtime::Result<()> {
    let exit = |state: &mut State, _: &mut [u8]| {
        state.host.exit(code);
        Poll::Ready(())
    };
    match host_call(&mut caller, Import::new("proc_exit", false), exit).await? {
        Some(()) => Err(Exited.into()),
        None => Ok(()),
    }
}
