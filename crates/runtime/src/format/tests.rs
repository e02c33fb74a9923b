//! Holds every stored type to the layout that is checked in.
//!
//! The layout is found by reflection, so a variant that no fixture happens to use is held to it too.

use std::fmt::Write;

use serde_reflection::{ContainerFormat, Format, Named, Tracer, TracerConfig, VariantFormat};

use super::{Convert, v1, v2, v5};
use crate::record::Record;

/// Its samples have values that would show a change in how numbers or bytes are encoded.
fn tracer() -> Tracer {
    let config = TracerConfig::default()
        .default_bool_value(true)
        .default_u8_value(0x81)
        .default_u16_value(0x82)
        .default_u32_value(0x83)
        .default_u64_value(0x84)
        .default_i32_value(-2)
        .default_i64_value(-3)
        .default_string_value("s".into())
        .default_byte_buf_value(b"b".into())
        .default_borrowed_bytes_value(b"b");
    Tracer::new(config)
}

/// A line for each type of a level, and then the bytes of a sample of each variant of each enum.
/// The enums that level 1 lacks are listed by the caller.
macro_rules! describe {
    ($level:ident $(, $added:ident)*) => {
        describe!(@ $level:
            Checkpoint Summary Spec
            Answer Channel Chunking Content Dialogue Ending Error Event Exchange Failure Fate Framing
            Future Input IpAddress JournalMode Object Opening Output Place Pollable Record Resource
            Retry Scheme Serial Socket Stage TcpStage Value $($added)*
        )
    };
    (@ $level:ident: $($type:ident)*) => {{
        let (mut tracer, mut samples) = (tracer(), String::new());
        $(for sample in tracer.trace_simple_type::<$level::$type>().unwrap().1 {
            writeln!(samples, "{} {}", stringify!($type), hex_of(&sample)).unwrap();
        })*
        let types = tracer.registry().expect("every enum is listed");
        let types = types.iter().map(|(name, layout)| format!("{name} {}\n", container(layout)));
        format!("{}\n{samples}", String::from_iter(types))
    }};
}

fn hex_of(sample: &impl serde::Serialize) -> String {
    String::from_iter(super::encode(sample).iter().map(|byte| format!("{byte:02x}")))
}

fn container(layout: &ContainerFormat) -> String {
    let variant = |Named { name, value }: &Named<VariantFormat>| match value {
        VariantFormat::Unit => name.clone(),
        VariantFormat::NewType(inner) => format!("{name}({})", name_of(inner)),
        VariantFormat::Struct(named) => format!("{name} {}", fields(named)),
        other => format!("{name} {other:?}"),
    };
    match layout {
        ContainerFormat::Struct(named) => fields(named),
        ContainerFormat::Enum(all) => format!("= {}", join(all.values().map(variant), " | ")),
        other => format!("{other:?}"),
    }
}

fn fields(named: &[Named<Format>]) -> String {
    let field = |Named { name, value }: &Named<Format>| format!("{name}: {}", name_of(value));
    format!("{{ {} }}", join(named.iter().map(field), ", "))
}

fn name_of(format: &Format) -> String {
    match format {
        Format::TypeName(name) => name.clone(),
        Format::Option(inner) => format!("{}?", name_of(inner)),
        Format::Seq(item) => format!("[{}]", name_of(item)),
        Format::Map { key, value } => format!("[{} => {}]", name_of(key), name_of(value)),
        Format::Tuple(items) => format!("({})", join(items.iter().map(name_of), ", ")),
        Format::TupleArray { content, size } => format!("[{}; {size}]", name_of(content)),
        primitive => format!("{primitive:?}").to_lowercase(),
    }
}

fn join(parts: impl Iterator<Item = String>, separator: &str) -> String {
    Vec::from_iter(parts).join(separator)
}

#[test]
fn every_type_of_level_1_has_the_layout_that_is_checked_in() {
    assert_same_layout(include_str!("../../tests/fixtures/level-1/layout.txt"), &describe!(v1));
}

fn newest_layout() -> String {
    describe!(
        v5,
        CallName,
        SdkTry,
        FollowUp,
        Reached,
        Resume,
        Storage,
        Change,
        OutgoingStreams,
        Cause,
        Line,
        Reply,
        Appendix,
        Addendum
    )
}

#[test]
fn every_stored_type_has_the_layout_in_its_fixture() {
    driftwood_protocol::fixtures::check_text("layout", &newest_layout());
}

/// What levels 2 and 3 wrote is read with these types.
#[test]
fn the_types_of_levels_2_and_3_have_gained_nothing_but_variants_at_their_ends() {
    // The route's `Option` has become an enum of our own, so that it could gain one. Its sample was `Some`.
    assert_eq!(super::encode(&v2::OutgoingStreams::Unrouted), super::encode(&None::<u64>));
    let mut routed = tracer().trace_simple_type::<v2::Checkpoint>().unwrap().1.remove(0);
    routed.state.host.net.streams.route = v2::OutgoingStreams::Routed(0x84);
    let types = newest_layout().replace("route: OutgoingStreams,", "route: u64?,");
    let as_at_level_2 = format!("{types}Checkpoint {}", hex_of(&routed));
    assert_only_extended(include_str!("../../tests/fixtures/level-2/layout.txt"), &as_at_level_2);
    assert_only_extended(include_str!("../../tests/fixtures/level-3/layout.txt"), &newest_layout());
}

fn assert_only_extended(released: &str, newest: &str) {
    for old in released.lines() {
        let mut additions = newest.lines().filter_map(|line| line.strip_prefix(old));
        assert!(additions.any(|it| it.is_empty() || it.starts_with(" | ")), "changed: {old}");
    }
}

/// Chunks of level 1 are read as those of level 2 are.
#[test]
fn every_record_of_level_1_is_the_same_record_at_level_2() {
    for old in tracer().trace_simple_type::<v1::Record>().unwrap().1 {
        let bytes = postcard::to_stdvec(&old).unwrap();
        let new: v2::Record = super::decode_whole(&bytes).unwrap();
        assert_eq!(serde_json::to_value(new).unwrap(), serde_json::to_value(old).unwrap());
    }
}

fn assert_same_layout(expected: &str, actual: &str) {
    let difference = expected.lines().zip(actual.lines()).find(|(before, now)| before != now);
    assert!(
        actual == expected,
        "a stored type has changed; see \"Stored and wire formats\" in CONTRIBUTING.md: {difference:#?}"
    );
}

/// Their conversion is written by hand, so it could turn one kind into another.
#[test]
fn every_kind_of_record_is_stored_as_it_was_loaded() {
    for stored in tracer().trace_simple_type::<v2::Record>().unwrap().1 {
        let bytes = postcard::to_stdvec(&stored).unwrap();
        let again: v2::Record = Record::load(stored).unwrap().store();
        assert_eq!(postcard::to_stdvec(&again).unwrap(), bytes);
    }
}
