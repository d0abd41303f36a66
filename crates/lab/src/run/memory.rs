//! The memory that docs/operate/operating.md tells an operator to plan for, and what a run took beside it.

use super::findings::Findings;
use tallyrun_rulebook::Census;

const BASE_BYTES: u64 = 512 << 20;
const ACCOUNT_BYTES: u64 = 100;
const HOLDING_BYTES: u64 = 50;
const PENDING_INSTRUCTION_BYTES: u64 = 500;
const ENDED_INSTRUCTION_BYTES: u64 = 200;

fn formula_bytes(census: &Census) -> u64 {
    BASE_BYTES
        + ACCOUNT_BYTES * census.accounts
        + HOLDING_BYTES * census.holdings
        + PENDING_INSTRUCTION_BYTES * census.pending_instructions
        + ENDED_INSTRUCTION_BYTES * census.ended_instructions
}

/// For each second of the load, the most that the formula has come to by its end.
pub(crate) fn formula_mib(findings: &Findings) -> Vec<f64> {
    let most_until = |most: &mut u64, second| {
        let census = findings.verdict.census.get(&second);
        *most = census.map_or(0, formula_bytes).max(*most);
        Some(*most as f64 / f64::from(1 << 20))
    };
    (0..findings.rss_kib.len() as u64).scan(BASE_BYTES, most_until).collect()
}
