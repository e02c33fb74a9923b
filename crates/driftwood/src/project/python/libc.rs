//! The parts of Emscripten's C library that wasi-libc has with the same meaning.
//!
//! Both descend from musl and use WASI's error numbers. Before adding a name, check that every
//! structure and constant that it takes or returns is the same in both. These are not: `stat`,
//! `dirent`, `tm`, `O_*`, clock ids, `mmap`'s flags, signals, sockets and `jmp_buf`. A function that
//! differs belongs in `compat.wat`.

const LINKER: &str = "__indirect_function_table __memory_base __stack_pointer __table_base memory";

const MEMORY_AND_TEXT: &str = "aligned_alloc calloc free malloc posix_memalign realloc \
    bcmp memchr memcmp memcpy memmove memrchr memset bsearch qsort abs labs llabs \
    strcasecmp strcat strchr strcmp strcpy strcspn strdup strerror strerror_r strlen strncasecmp \
    strncat strncmp strncpy strndup strnlen strpbrk strrchr strspn strstr strtok strtok_r \
    wcscmp wcslen wmemchr wmemcmp wmemcpy \
    isalnum isalpha isdigit islower isprint ispunct isspace isupper isxdigit tolower toupper \
    atof atoi atol strtod strtof strtol strtold strtold_l strtoll strtoul strtoull \
    freelocale localeconv newlocale";

/// `FILE` is opaque, modes are strings, and offsets have 64 bits in both.
const INPUT_AND_OUTPUT: &str = "stderr stdin stdout close getcwd isatty lseek read write writev \
    fclose fdopen feof ferror fflush fgetc fgets fileno fopen fputc fputs fread fseek fseeko ftell \
    ftello fwrite getc putchar puts ungetc \
    fprintf fscanf printf snprintf sprintf sscanf vfprintf vprintf vsnprintf";

const PROCESS: &str = "__assert_fail __cxa_atexit __errno_location abort atexit exit getentropy \
    getenv sched_yield sysconf time";

/// With one thread these only count, in structures of the same size.
const LOCKS: &str = "pthread_cond_broadcast pthread_cond_destroy pthread_cond_init \
    pthread_cond_signal pthread_cond_wait pthread_condattr_destroy pthread_condattr_init \
    pthread_getspecific pthread_key_create pthread_key_delete pthread_setspecific pthread_once \
    pthread_mutex_destroy pthread_mutex_init pthread_mutex_lock pthread_mutex_trylock \
    pthread_mutex_unlock pthread_mutexattr_destroy pthread_mutexattr_init pthread_mutexattr_settype";

/// Each also with `f` and `l`, for the other sizes of number.
const MATHEMATICS: &str = "acos acosh asin asinh atan atan2 atanh cbrt ceil copysign cos cosh erf \
    erfc exp exp2 expm1 fabs fdim floor fma fmax fmin fmod frexp hypot ilogb ldexp lgamma llrint \
    llround log log10 log1p log2 logb lrint lround modf nearbyint nextafter pow remainder remquo \
    rint round scalbn sin sincos sinh sqrt tan tanh tgamma trunc \
    cabs cacos cacosh carg casin casinh catan catanh ccos ccosh cexp clog cpow csin csinh csqrt \
    ctan ctanh";

/// Both have the same libc++. These begin the names of its functions, types and allocators.
const CXX: [&str; 13] = [
    "_ZNSt",
    "_ZNKSt",
    "_ZSt",
    "_ZTI",
    "_ZTS",
    "_ZTT",
    "_ZTV",
    "_Zd",
    "_Zn",
    "__cxa_demangle",
    "__cxa_guard_",
    "__cxa_pure_",
    "__dynamic_cast",
];

/// The parts of libc++ that pass on the C library's differences, or draw entropy.
const CXX_SYSTEM: [&str; 6] = ["__fs", "chrono", "filebuf", "fstream", "random_device", "thread"];

/// `steady_clock::now` and `system_clock::now`, which return a count in the same unit in both.
const CXX_CLOCKS: &str =
    "_ZNSt3__26chrono12steady_clock3nowEv _ZNSt3__26chrono12system_clock3nowEv";

/// Whether an extension that was compiled for Emscripten may import `name` as it is.
pub fn is_compatible(name: &str) -> bool {
    let is_in = |names: &str, name| names.split(' ').any(|listed| listed == name);
    [LINKER, MEMORY_AND_TEXT, INPUT_AND_OUTPUT, PROCESS, LOCKS, MATHEMATICS, CXX_CLOCKS]
        .iter()
        .any(|names| is_in(names, name))
        || name.strip_suffix(['f', 'l']).is_some_and(|stem| is_in(MATHEMATICS, stem))
        || name.trim_start_matches('_').starts_with("Py")
        || CXX.iter().any(|start| name.starts_with(start))
            && !CXX_SYSTEM.iter().any(|part| name.contains(part))
}
