//! Takes from a strategy all that its harm does not need, so that what is left explains it.

use crate::sim::gang::strategy::{Act, Rule, Strategy, Timing, When, Who};

pub(crate) fn shrink(
    mut strategy: Strategy,
    mut still_works: impl FnMut(&Strategy) -> bool,
) -> Strategy {
    while let Some(simpler) = simplifications(&strategy).into_iter().find(&mut still_works) {
        strategy = simpler;
    }
    strategy
}

/// The boldest come first.
fn simplifications(strategy: &Strategy) -> Vec<Strategy> {
    let mut all = Vec::new();
    let mut add = |change: &dyn Fn(&mut Strategy)| {
        let mut simpler = strategy.clone();
        change(&mut simpler);
        all.extend((simpler != *strategy).then_some(simpler));
    };
    add(&|it| it.seconds = it.seconds.div_ceil(2));
    for place in 0..strategy.rules.len() {
        add(&|it| drop(it.rules.remove(place)));
    }
    add(&|it| it.timing = Timing::Even(100));
    add(&|it| it.idle = false);
    for (place, rule) in strategy.rules.iter().enumerate() {
        for simpler in simpler_rules(rule) {
            add(&|it| it.rules[place] = simpler.clone());
        }
    }
    all
}

fn simpler_rules(rule: &Rule) -> Vec<Rule> {
    let mut all = vec![Rule { when: When::default(), ..rule.clone() }];
    if let Act::Replace(_) = rule.act {
        all.push(Rule { act: Act::Withhold, ..rule.clone() });
    }
    all.push(Rule { to: Who::Honest, ..rule.clone() });
    if let Some(forgery) = rule.act.clone().forgery() {
        let mut forgeries = vec![forgery.clone(); forgery.edits.len() + 4];
        if let [signed, unmended, prompt, single, shorter @ ..] = &mut forgeries[..] {
            (signed.signed, unmended.mended, prompt.after_ms, single.repeats) = (true, false, 0, 0);
            shorter.iter_mut().enumerate().for_each(|(place, it)| drop(it.edits.remove(place)));
        }
        for forgery in forgeries {
            let mut simpler = rule.clone();
            simpler.act.forgery().into_iter().for_each(|it| it.clone_from(&forgery));
            all.push(simpler);
        }
    }
    all
}
