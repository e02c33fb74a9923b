//! Lets a release's machine code be mapped in huge pages. See `src/node/huge_pages.rs`.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if std::env::var("PROFILE").is_ok_and(|profile| profile == "release") {
        // The code then lies as far into a huge page of memory as into one of its file.
        println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000");
    }
}
