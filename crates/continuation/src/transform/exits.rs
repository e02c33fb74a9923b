//! Shares the code that saves variables among a function's sites.
//!
//! An interpreter has hundreds of sites with dozens of live variables each, in sets that are nearly
//! but not quite the same. Code that saved each set separately would be larger than the function.
//! So the sets, most common variable first, form a trie: a site saves the variables that only it
//! needs, and branches towards the root, where the variables that all sites share are saved.

use std::cmp::Reverse;
use std::collections::HashMap;

use super::plan::Variable;

/// A block of code that saves some variables while a function unwinds.
pub(super) struct Exit {
    pub saves: Vec<Variable>,
    /// An earlier exit to go on to. The first exit has none: it hands the frame to the host.
    pub next: Option<usize>,
}

struct Node {
    /// `None` at the root.
    edge: Option<(usize, Variable)>,
    children: usize,
    has_site: bool,
}

/// Given what each site must save, gives the exits, and the one that each site takes.
pub(super) fn share(mut sites: Vec<Vec<Variable>>) -> (Vec<Exit>, Vec<usize>) {
    let mut uses = HashMap::<Variable, usize>::new();
    sites.iter().flatten().for_each(|&variable| *uses.entry(variable).or_default() += 1);

    let mut nodes = vec![Node { edge: None, children: 0, has_site: false }];
    let mut known = HashMap::new();
    let mut leaves = Vec::new();
    for variables in &mut sites {
        variables.sort_by_cached_key(|variable| Reverse(uses[variable]));
        let leaf = variables.iter().fold(0, |parent: usize, &variable| {
            *known.entry((parent, variable)).or_insert_with(|| {
                nodes[parent].children += 1;
                nodes.push(Node { edge: Some((parent, variable)), children: 0, has_site: false });
                nodes.len() - 1
            })
        });
        nodes[leaf].has_site = true;
        leaves.push(leaf);
    }

    // A node that only one other leads to needs no label, and becomes part of that one's exit.
    let mut exits = Vec::new();
    let mut exit_at = HashMap::new();
    for (index, node) in nodes.iter().enumerate().filter(|(_, n)| n.has_site || n.children > 1) {
        let mut exit = Exit { saves: Vec::new(), next: None };
        let mut edge = node.edge;
        while let Some((parent, variable)) = edge.filter(|_| exit.next.is_none()) {
            exit.saves.push(variable);
            exit.next = exit_at.get(&parent).copied();
            edge = nodes[parent].edge;
        }
        exit_at.insert(index, exits.len());
        exits.push(exit);
    }
    (exits, leaves.iter().map(|leaf| exit_at[leaf]).collect())
}
