//! Compiles the examples of `docs/connect/rust.md`. The arguments are what the page leaves to its reader.

#![expect(dead_code, unused_variables, reason = "the examples are only compiled")]
#![expect(clippy::inconsistent_digit_grouping, reason = "the page writes dollars and cents")]

#[rustfmt::skip]
mod examples {
    use std::time::Duration;
    use tallyrun_client::{Client, Config, Verdict, Verifier, now, protocol::*};

    type Done = Result<(), Box<dyn std::error::Error>>;

    async fn pay(urls_of_all_validators: Vec<String>, genesis: Genesis, key: SecretKey) -> Done {
        let config = Config { home: 2, ..Config::new(urls_of_all_validators) };
        let client = Client::new(Verifier::new(&genesis)?, config)?;
        let within = Duration::from_secs(10);

        let (from, to) = (AccountId(100), AccountId(101));
        let transaction = Transaction::Transfer { from, to, asset: AssetId::CASH, quantity: 1250 };
        let entry = Entry::new(transaction).with_reference("INV-4711".parse()?);
        let envelope = client.sign(vec![entry], &[&key])?;
        // Save envelope.bytes() here; Envelope::parse brings it back.
        match client.submit(&envelope, within).await {
            Verdict::Certified(certified) => println!("{}", certified.result.outcomes[0]),
            Verdict::Expired(_) => println!("safe to sign again"),
            Verdict::Unknown { refusal, .. } => println!("submit the same envelope later ({refusal:?})"),
        }

        // At or above the height of that result, and within `Config::max_age`, whichever validator answers.
        let account = client.account(to, within).await?.state.account;

        // Every block, without a gap or a repeat. Save the height to resume from.
        let mut follower = client.follow(Height(1), 0);
        loop {
            let block = follower.next(within).await?;
            for (envelope, result) in block.executed() { /* ... */ }
        }
    }

    async fn instruct(
        (client, key, within): (Client, SecretKey, Duration),
        (member, account, counterparty, asset): (PartyId, AccountId, PartyId, AssetId),
        (agreed_date, next_number): (Timestamp, u64),
    ) -> Done {
        let instruction = Instruction {
            member, side: Side::Deliver, account, counterparty, asset, quantity: 10, cash: 523_00,
            trade: TradeId::dated("TRD-0001", agreed_date).ok_or("too long")?, valid_until: now() + 3_600_000, hold: true,
        };
        let envelope = client.sign(vec![Entry::new(Transaction::Instruct(instruction.into()))], &[&key])?;
        let Verdict::Certified(_) = client.submit(&envelope, within).await else {
            return Err("send it again".into());
        };

        let notice = client.ending(&instruction, Duration::from_secs(3_600)).await?;
        let end = notice.end_of(&instruction);

        let mut notices = client.notices(member, next_number);
        while let Ok(certified) = notices.next(within).await {
            for Ending { instruction, reference, end } in &certified.notice.endings { /* ... */ }
        }
        Ok(())
    }

    async fn send(
        (client, party, key): (Client, PartyId, SecretKey),
        (instruction, commission): (Entry, Entry),
    ) -> Done {
        use std::sync::Arc;
        use tallyrun_sender::{Options, Outbox, SeriesId};

        let series = SeriesId { party, name: "gateway-2027-03-01".parse()? };
        let options = Options::new(series, vec![Arc::new(key)]);
        let outbox = Outbox::open("outbox".as_ref(), client, options).await?;

        outbox.room().await;
        let receipt = outbox.send("EXEC-0001", vec![instruction, commission], Vec::new());
        println!("{:?}", receipt.await?.outcomes);
        Ok(())
    }
}

#[test]
fn each_example_of_the_rust_guide_is_compiled_as_the_page_has_it() {
    let words = |text: &str| Vec::from_iter(text.split_whitespace()).join(" ");
    let compiled = words(include_str!("guide.rs"));
    let page = include_str!("../../../docs/connect/rust.md");
    let examples = Vec::from_iter(page.split("```").skip(1).step_by(2));
    assert!(!examples.is_empty());
    for example in examples {
        for paragraph in example.strip_prefix("rust").unwrap().split("\n\n") {
            assert!(compiled.contains(&words(paragraph)), "this is not compiled:\n{paragraph}");
        }
    }
}
