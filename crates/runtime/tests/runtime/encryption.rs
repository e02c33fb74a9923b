//! A guest whose code asks for TLS must be able to tell whether the anchor adds it.

use driftwood_protocol::{EgressRule, Spec};
use driftwood_runtime::Step;

use crate::guests;
use crate::rig::{FakeWorld, Rig, spec};

/// The first host that the rules name is looked up as 240.0.0.1.
const RULES: [&str; 5] =
    ["tls://queue:5671", "http://model", "https://bank", "tcp://cache:6379", "tls://[::1]:9"];

fn exit_code(wat: &str) -> i32 {
    let egress = RULES.map(|to| EgressRule::new(to.parse().unwrap())).into();
    let mut rig = Rig::new(&guests::wat(wat), Spec { egress, ..spec() }, FakeWorld::frozen());
    let Step::Exited(code) = rig.run_until_idle() else { panic!("it blocked") };
    code
}

#[test]
fn a_module_learns_whether_the_rule_for_an_address_encrypts() {
    const ACCESS: i32 = 20;
    const INVALID: i32 = 280;
    let ask = |address: &str| {
        exit_code(&format!(
            r#"(module
              (import "driftwood" "encrypts" (func $encrypts (param i32 i32 i32) (result i32)))
              (import "wasi_snapshot_preview1" "proc_exit" (func $exit (param i32)))
              (memory (export "memory") 1) (data (i32.const 8) "{address}")
              (func (export "_start")
                (i32.mul (i32.const 10) (call $encrypts (i32.const 8) (i32.const {}) (i32.const 0)))
                (call $exit (i32.add (i32.load (i32.const 0))))))"#,
            address.len()
        ))
    };
    assert_eq!(["bank:443", "queue:5671", "[::1]:9"].map(ask), [1; 3]);
    assert_eq!(["model:80", "cache:6379", "bank:80", "bank"].map(ask), [0, 0, ACCESS, INVALID]);
}

#[test]
fn a_component_may_also_ask_by_the_address_that_a_name_was_looked_up_as() {
    let ask = |address: &str| {
        exit_code(&format!(
            r#"(component
              (import "driftwood:host/egress@0.1.0" (instance $egress
                (export "encrypts" (func (param "address" string) (result bool)))))
              (core module $libc (memory (export "memory") 1) (data (i32.const 8) "{address}"))
              (core instance $libc (instantiate $libc))
              (alias core export $libc "memory" (core memory $memory))
              (core func $encrypts (canon lower (func $egress "encrypts") (memory $memory)))
              (core module $main
                (import "" "encrypts" (func $encrypts (param i32 i32) (result i32)))
                (func (export "run") (result i32) (call $encrypts (i32.const 8) (i32.const {}))))
              (core instance $main
                (instantiate $main (with "" (instance (export "encrypts" (func $encrypts))))))
              (func $run (result (result)) (canon lift (core func $main "run")))
              (instance $cli (export "run" (func $run)))
              (export "wasi:cli/run@0.2.3" (instance $cli)))"#,
            address.len()
        ))
    };
    assert_eq!(["bank:443", "240.0.0.1:5671", "240.0.0.3:443", "[::1]:9"].map(ask), [1; 4]);
    assert_eq!(["model:80", "240.0.0.4:6379", "240.0.0.9:443", "bank"].map(ask), [0; 4]);
}
