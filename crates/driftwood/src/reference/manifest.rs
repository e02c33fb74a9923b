//! A manifest's keys, from the source of the structs that it is parsed into.

use std::fs;

use driftwood_lab::guest::repository;
use syn::{Expr, ExprLit, Field, Item, Lit, LitStr, Meta, Token};

/// Each table's header, and the file and the name of its struct.
const TABLES: [(&str, &str, &str); 7] = [
    ("[[egress]]", "protocol/src/spec.rs", "EgressRule"),
    ("[ingress]", "controller/src/manifest/door.rs", "Ingress"),
    ("[ingress.auth]", "protocol/src/naming.rs", "JwtAuth"),
    ("[lifetime]", "controller/src/manifest/door.rs", "Lifetime"),
    ("[workspace]", "controller/src/manifest/workspace.rs", "Table"),
    ("[history]", "controller/src/manifest/history.rs", "Table"),
    ("[upgrade]", "controller/src/manifest/upgrade.rs", "Table"),
];

pub fn keys() -> String {
    format!("\n## Top-level keys\n\n{}", table("", "controller/src/manifest/mod.rs", "Manifest"))
}

/// Its own keys, and then the tables in it.
fn table(prefix: &str, file: &str, name: &str) -> String {
    let source = fs::read_to_string(repository().join("crates").join(file)).unwrap();
    let fields = syn::parse_file(&source).unwrap().items.into_iter().find_map(|item| match item {
        Item::Struct(it) if it.ident == name => Some(it.fields),
        _ => None,
    });
    let (mut keys, mut tables) = (String::new(), String::new());
    for field in fields.unwrap_or_else(|| panic!("{file} has no struct {name}")) {
        let (key, comment) = (key(&field), comment(&field));
        assert!(!comment.is_empty(), "the key `{key}` in {file} needs a comment");
        let path = format!("{prefix}{key}");
        match TABLES.iter().find(|(header, ..)| header.trim_matches(['[', ']']) == path) {
            Some((header, file, name)) => {
                let inner = table(&format!("{path}."), file, name);
                tables += &format!("\n## `{header}`\n\n{comment}\n\n{inner}");
            }
            None => keys += &format!("- `{key}`: {comment}\n"),
        }
    }
    keys + &tables
}

fn key(field: &Field) -> String {
    let mut key = field.ident.as_ref().unwrap().to_string();
    for attribute in field.attrs.iter().filter(|it| it.path().is_ident("serde")) {
        let parsed = attribute.parse_nested_meta(|option| {
            if option.input.peek(Token![=]) {
                let value: LitStr = option.value()?.parse()?;
                if option.path.is_ident("rename") {
                    key = value.value();
                }
            }
            Ok(())
        });
        parsed.unwrap();
    }
    key
}

fn comment(field: &Field) -> String {
    let lines = field.attrs.iter().filter_map(|attribute| match &attribute.meta {
        Meta::NameValue(it) if it.path.is_ident("doc") => match &it.value {
            Expr::Lit(ExprLit { lit: Lit::Str(line), .. }) => Some(line.value()),
            _ => None,
        },
        _ => None,
    });
    lines.collect::<String>().trim().to_owned()
}
