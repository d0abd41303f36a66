use std::fmt::Write;

use rustix::process::Signal;
use tallyrun_client::{Client, Config, Verifier};
use tallyrun_protocol::{AccountId, Height};

use crate::{
    ceremony,
    postgres::Postgres,
    shell::{Shell, wait_for},
};

/// The assets of which, at this instant, some has appeared or vanished.
const UNBALANCED: &str = "SELECT count(*) FROM (
    SELECT FROM balances GROUP BY asset HAVING sum(amount) <> sum(opening)) AS assets";

pub(crate) fn export_all(shell: &Shell, postgres: &Postgres, options: &str) {
    shell.ok(&format!("export --postgres {} --once {options}", postgres.url()));
}

/// Every balance by its proof, and the number of transactions in the chain.
#[tokio::main]
pub(crate) async fn ledger(shell: &Shell, accounts: u64) -> (String, usize) {
    let genesis = serde_json::from_str(&shell.read("net/genesis.json")).unwrap();
    let urls = shell.validators().into_iter().map(|it| it["api"].as_str().unwrap().to_owned());
    let client = Client::new(Verifier::new(&genesis).unwrap(), Config::new(urls)).unwrap();
    let within = std::time::Duration::from_secs(60);
    let reads = (0..accounts).map(|id| client.account(AccountId(id), within));
    let mut balances = String::new();
    for read in futures::future::try_join_all(reads).await.unwrap() {
        for held in read.state.account.unwrap().holdings {
            writeln!(balances, "{}|{}|{}", read.state.id, held.asset, held.amount).unwrap();
        }
    }
    let (mut follower, mut transactions) = (client.follow(Height(1), 0), 0);
    for _ in 0..client.min_height().0 {
        let results = follower.next(within).await.unwrap().results;
        transactions += results.iter().map(|result| result.outcomes.len()).sum::<usize>();
    }
    (balances.trim().into(), transactions)
}

pub(crate) fn random_rows(count: usize) -> String {
    let rows = (0..count).map(|_| {
        let (from, to) = (rand::random_range(0..40), rand::random_range(1_010..1_050));
        let (from, to) = if rand::random() { (from, to) } else { (to, from) };
        let (asset, quantity) = (rand::random_range(17..30), rand::random_range(1..400));
        match rand::random_range(0..10) {
            0 => format!("sweep,{from},{to},id:{},,\n", asset * (quantity % 2)),
            1..5 => format!("transfer,{from},{to},id:0,{quantity}000,\n"),
            _ => format!("trade,{from},{to},id:{asset},{quantity},{quantity}00\n"),
        }
    });
    "kind,from,to,asset,quantity,cash\n".to_owned() + &String::from_iter(rows)
}

#[test]
fn everything_arrives_once_across_crashes_of_either_side() {
    let (shell, postgres) = (Shell::new(), Postgres::new());
    let _devnet = shell.devnet("");
    let export = format!("export --postgres {}", postgres.url());
    let writing = "SELECT count(*) > 0 FROM pg_stat_activity WHERE backend_xid IS NOT NULL";
    export_all(&shell, &postgres, "");
    let rival = shell.spawn(&export);
    for round in 0..6 {
        let exporter = shell.spawn(&export);
        shell.write(&format!("{round}.csv"), &random_rows(10_000));
        let mut paying = shell.spawn(&format!("submit {round}.csv"));
        wait_for(|| postgres.query(writing).unwrap() == "t");
        if round % 2 == 0 {
            exporter.stop(Signal::KILL);
        } else {
            postgres.crash();
            postgres.start();
        }
        assert_eq!(postgres.query(UNBALANCED).unwrap(), "0");
        paying.0.wait().unwrap();
    }
    let height = shell.json("account 0")["height"].take();
    let caught_up = format!("SELECT height >= {height} FROM progress");
    wait_for(|| postgres.query(&caught_up).as_deref() == Ok("t"));
    assert!(rival.stop(Signal::TERM), "one exporter outlived every crash of the database");

    let (balances, transactions) = ledger(&shell, 1_100);
    let query = |sql| postgres.query(sql).unwrap();
    assert_eq!(query("SELECT count(*) FROM transactions"), transactions.to_string());
    let exported =
        query("SELECT account, asset, amount FROM balances WHERE amount > 0 ORDER BY 1, 2");
    assert!(exported == balances, "the balances differ from the certified ones");
    let unexplained = "SELECT count(*) FROM balances FULL JOIN (
            SELECT account, asset, sum(amount) AS moved FROM postings GROUP BY 1, 2
        ) AS sums USING (account, asset) WHERE opening + coalesce(moved, 0) IS DISTINCT FROM amount";
    assert_eq!(query(unexplained), "0");
    assert_eq!(query("SELECT count(*) FROM statement WHERE balance < 0"), "0");
    for (account, lines) in [(0, 1), (7, 100), (1_010, 1_000)] {
        let pages = format!(
            "WITH RECURSIVE starts (after) AS (
                 SELECT 0::bigint UNION ALL
                 SELECT (SELECT max(height) FROM statement_page({account}, after, {lines}))
                 FROM starts WHERE after IS NOT NULL)
             SELECT page.* FROM starts, statement_page({account}, after, {lines}) WITH ORDINALITY AS page
             ORDER BY after, ordinality"
        );
        let pages = postgres.query(&pages).unwrap();
        let whole = format!(
            "SELECT * FROM statement WHERE account = {account} ORDER BY height, index, asset"
        );
        let paged = pages.lines().map(|line| line.rsplit_once('|').unwrap().0);
        assert!(!pages.is_empty() && paged.eq(postgres.query(&whole).unwrap().lines()));
    }
    assert_eq!(query("SELECT count(DISTINCT height) FROM statement_page(0, 0, 1)"), "1");
    let sweeps =
        "SELECT count(*) > 0, sum(balance) = 0 FROM statement WHERE kind = 'sweep' AND amount < 0";
    assert_eq!(query(sweeps), "t|t");
}

#[test]
fn statements_and_positions_start_from_the_opening_balances() {
    let (shell, postgres) = (Shell::new(), Postgres::new());
    let _validators = ceremony::found(&shell);
    shell.ok("trade 10 ACME --from 0 --to 1 --cash 523.50 --key seller.key --key buyer.key");
    shell.ok("upkeep open-account 1 --key buyer.key");
    shell.ok("upkeep create-asset BOND --issuer 3 --decimals 1 --key bank.key");
    shell.ok("upkeep issue 7.5 BOND --to 1 --key bank.key");
    shell.ok("upkeep redeem 2 BOND --from 1 --key bank.key --key buyer.key");
    shell.expect(3, &format!("transfer 1 EUR --from 1 --to {} --key buyer.key", u64::MAX));
    shell.expect(1, &format!("export --postgres {} --balances assets.csv", postgres.url()));
    export_all(&shell, &postgres, "--balances balances.csv");
    shell.ok("sweep EUR --from 1 --to 2 --key buyer.key");
    shell.ok("upkeep freeze 2 --key buyer.key");
    export_all(&shell, &postgres, "");

    let query = |sql| postgres.query(sql).unwrap();
    assert_eq!(
        query(
            "SELECT kind, symbol, amount, balance FROM statement WHERE account = 1 ORDER BY height, index, asset"
        ),
        "trade|EUR|-523.50|9476.50\ntrade|ACME|10|10\nissue|BOND|7.5|7.5\nredeem|BOND|-2.0|5.5\n\
         sweep|EUR|-9476.50|0.00"
    );
    assert_eq!(
        query("SELECT symbol, held, net FROM positions WHERE member = 1 ORDER BY asset"),
        "EUR|9476.50|-523.50\nACME|10|10\nBOND|5.5|5.5"
    );
    assert_eq!(query("SELECT * FROM accounts WHERE frozen"), "2|1|t|f");
    let failed =
        "SELECT outcome, detail->'transfer'->>'to' FROM transactions WHERE outcome <> 'settled'";
    assert_eq!(query(failed), format!("unknown_account|{}", u64::MAX));

    let other = Shell::new();
    let _devnet = other.devnet("--validators 1");
    other.fails(&format!("export --postgres {}", postgres.url()), "another network");
}

#[test]
fn a_decision_reaches_the_parties_only_with_its_last_approval() {
    let (shell, postgres) = (Shell::new(), Postgres::new());
    let _validators = ceremony::found(&shell);
    let [new, recovery] =
        [("new", "--admission venue"), ("recovery", "--recovery 1")].map(|(name, usage)| {
            shell.ok(&format!("keys new {name}.key"));
            shell.ok(&format!("keys prove {name}.key {usage}"))
        });
    let quotas = format!(
        "set-quotas 0 --accounts 5 --holdings 6 --assets 7 --instructions 8 --work-per-day {}",
        u64::MAX
    );
    shell.ok(&format!("upkeep set-recovery-key 1 {recovery} --key buyer.key"));
    shell.ok("govern suspend 0 --key chair.key");
    shell.ok(&format!("govern admit-party newcomer venue {new} --key chair.key"));
    shell.ok("govern withdraw 0 --key chair.key");
    shell.ok(&format!("govern admit-party newcomer venue {new} --motion 1 --key clerk.key"));
    shell.ok(&format!("govern {quotas} --key chair.key --key clerk.key"));
    shell.ok("govern suspend 1 --key chair.key --key clerk.key");
    export_all(&shell, &postgres, "--balances balances.csv");

    let query = |sql| postgres.query(sql).unwrap();
    assert_eq!(
        query(
            "SELECT id, role, recovery_key IS NOT NULL, suspended, max_accounts, max_work_per_day
             FROM parties WHERE id NOT IN (2, 3) ORDER BY id"
        ),
        format!(
            "0|member|f|f|5|{}\n1|member|t|t|1000000|8589934592\n4|venue|f|f|1000000|8589934592",
            u64::MAX
        )
    );
    assert_eq!(
        query("SELECT kind, motion, outcome FROM governance ORDER BY height LIMIT 5"),
        "propose|0|pending\npropose|1|pending\nwithdraw|0|settled\napprove|1|settled\npropose||settled"
    );
}

#[tokio::main]
async fn migrate_beyond(postgres: &Postgres, later: &[&str]) -> Result<(), tallyrun_export::Error> {
    postgres.url().parse::<tallyrun_export::Database>()?.migrate_beyond(later).await
}

#[test]
fn a_database_migrates_in_place_and_at_once_and_an_older_exporter_then_asks_for_an_upgrade() {
    let (shell, postgres) = (Shell::new(), Postgres::new());
    let _devnet = shell.devnet("");
    shell.write("rows.csv", &random_rows(200));
    shell.run("submit rows.csv");
    export_all(&shell, &postgres, "");
    let query = |sql| postgres.query(sql).unwrap();
    let format = || query("SELECT format FROM progress").parse::<i32>().unwrap();
    let books = || query("SELECT * FROM statement ORDER BY height, index, account, asset");
    let present = format();
    let before = books();
    assert!(!before.is_empty());

    // None can run twice, nor before the one above it.
    let steps = [
        "CREATE TABLE later (step integer); INSERT INTO later VALUES (1)",
        "ALTER TABLE later ADD second integer DEFAULT 2; ALTER TABLE written_transactions ADD x int",
        "ALTER TABLE later RENAME second TO third",
    ];
    migrate_beyond(&postgres, &[steps[0], "SELECT 1 / 0"]).unwrap_err();
    assert_eq!(format(), present);
    assert_eq!(query("SELECT to_regclass('later') IS NULL"), "t");

    let export = format!("export --postgres {}", postgres.url());
    let height = || query("SELECT height FROM progress");
    let idle_at = height();
    let mut older = shell.spawn(&export);
    wait_for(|| height() != idle_at);
    migrate_beyond(&postgres, &steps[..2]).unwrap();
    let migrated_at = height();
    wait_for(|| older.0.try_wait().unwrap().is_some());
    assert_eq!(older.0.wait().unwrap().code(), Some(1));
    assert_eq!(height(), migrated_at, "the older exporter went on writing");

    for _ in 0..2 {
        migrate_beyond(&postgres, &steps).unwrap();
        assert_eq!(format(), present + 3);
        assert_eq!(query("SELECT step, third FROM later"), "1|2");
    }
    shell.fails(&export, "upgrade this exporter");
    assert!(books() == before, "the migration changed the books");

    query("UPDATE progress SET format = 9");
    shell.fails(&export, "before release 0.3.0");
}
