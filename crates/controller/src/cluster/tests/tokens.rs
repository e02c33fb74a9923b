//! Tokens that end while their commands wait.

use std::sync::Arc;

use super::world::*;
use crate::cluster::{Caller, Command};
use crate::view::{Fork, Grant, RefusalKind, TokenRequest, TokenRole, Upgrade};

#[test]
fn a_command_that_has_yet_to_act_ends_with_its_token() {
    let fork = Command::Fork("p0".into(), Fork { name: "q".into(), ..Fork::default() });
    for command in [migrate("p0", "e2"), Command::Upgrade("p0".into(), Upgrade::default()), fork] {
        for ttl_ms in [None, Some(200)] {
            let mut world = World::with_programs(3, 3, 1);
            world.deploy("two");
            let asked =
                TokenRequest { role: TokenRole::Admin, apps: [].into(), name: None, ttl_ms };
            world.command(Command::CreateToken("1".into(), asked)).unwrap();
            let caller = Caller {
                cluster_token: Default::default(),
                token: Some("1".into()),
                grant: Grant::EVERYTHING,
                call: String::new(),
                ring: None,
                id: None,
                stamp: None,
                subject: Default::default(),
            };
            world.node("e0").defers_orders = true;
            let obstacle = world.ask(migrate("p0", "e1"));
            let request = world.ask(Command::By(Arc::new(caller), command.clone().into()));
            assert!(!world.replies.contains_key(&request));
            match ttl_ms {
                Some(ttl_ms) => world.pass(ms(ttl_ms)),
                None => _ = world.command(Command::RevokeToken("1".into())).unwrap(),
            }
            world.node("e0").defers_orders = false;
            world.handle_deferred_orders("e0");

            world.wait(obstacle).unwrap();
            assert_eq!(world.wait(request).unwrap_err().kind, RefusalKind::Unauthorized);
            assert_eq!((world.owner("p0"), world.cluster.programs().len()), ("e1".into(), 1));
        }
    }
}

#[test]
fn an_empty_list_of_apps_does_not_stand_for_all() {
    let parse = serde_json::from_str::<TokenRequest>;
    assert!(parse(r#"{"role": "admin", "apps": []}"#).is_err());
    let for_all = parse(r#"{"role": "admin"}"#).unwrap();
    assert_eq!(serde_json::from_value(serde_json::json!(for_all)).ok(), Some(for_all));
}
