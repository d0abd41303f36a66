//! The crate's modules depend on each other in one direction, as the crates do.

use std::{fs, path::Path};

/// From the bottom up. A module may use only those before it.
const LAYERS: &[&str] = &[
    "runtime",
    "setup",
    "metrics",
    "clients",
    "certification",
    "admission",
    "mailbox",
    "snapshots",
    "frames",
    "shares",
    "hooks",
    "execution",
    "sync",
    "upgrade",
    "ordering",
    "api",
    "reload",
    "shared",
    "node",
    "backup",
    "choice",
    "process",
    "devnet",
];

/// The first name of each path from the crate's root, in a file that is `depth` modules below it.
fn modules_used(source: &str, depth: usize) -> Vec<String> {
    let (mut code, mut modules) = (String::new(), Vec::new());
    for line in source.lines() {
        // In an inner module, such as that of the tests, `super` is the file itself.
        let line = line.split("//").next().unwrap_or_default();
        let to_root = format!("use {}", "super::".repeat(depth));
        code.extend(line.strip_prefix(&to_root).map(|_| "crate::"));
        code += line.strip_prefix(&to_root).unwrap_or(line);
    }
    for path in code.split("crate::").skip(1) {
        let name = |text: &str| {
            String::from_iter(text.trim().chars().take_while(|&c| c.is_alphanumeric() || c == '_'))
        };
        modules.push(name(path));
        let mut braces = 0;
        for (at, character) in path.char_indices().filter(|_| path.starts_with('{')) {
            braces += i32::from(character == '{') - i32::from(character == '}');
            if braces == 0 {
                break;
            } else if at == 0 || braces == 1 && character == ',' {
                modules.push(name(&path[at + 1..]));
            }
        }
    }
    modules.retain(|module| !module.is_empty());
    modules
}

fn check(path: &Path, allowed: &[&str], depth: usize, faults: &mut Vec<String>) {
    if path.is_dir() {
        for entry in fs::read_dir(path).unwrap().map(Result::unwrap) {
            let depth = depth + usize::from(entry.file_name() != "mod.rs");
            check(&entry.path(), allowed, depth, faults);
        }
    } else if path.extension().is_some_and(|extension| extension == "rs") {
        let mut used = modules_used(&fs::read_to_string(path).unwrap(), depth);
        used.retain(|module| !allowed.contains(&module.as_str()));
        faults.extend(used.iter().map(|module| format!("{} uses {module}", path.display())));
    }
}

#[test]
fn no_module_uses_one_above_it() {
    let mut faults = Vec::new();
    for entry in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("src")).unwrap() {
        let path = entry.unwrap().path();
        let module = path.file_stem().unwrap();
        match LAYERS.iter().position(|&layer| layer == module) {
            Some(layer) => check(&path, &LAYERS[..=layer], 1, &mut faults),
            None if module == "lib" => {}
            None => faults.push(format!("{} is in no layer", path.display())),
        }
    }
    assert!(faults.is_empty(), "move what both need below them: {faults:#?}");
}

#[test]
fn every_way_to_name_another_module_is_seen() {
    let source = "use crate::{\n a::{x, y},\n b,\n};\nuse super::super::c::X;\nuse super::sibling;\n\
                  fn f() { crate::d::g(1, 2) } // crate::comment";
    assert_eq!(modules_used(source, 2), ["a", "b", "c", "d"]);
}
