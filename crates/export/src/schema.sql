-- Any query sees the ledger exactly as it was at `progress.height`, unless it names `shards` or
-- `folded`, which are the exporter's own. Amounts count an asset's smallest units.

CREATE TABLE progress (
    only_row boolean PRIMARY KEY DEFAULT true CHECK (only_row),
    format   integer NOT NULL,
    network  text    NOT NULL,
    height   bigint  NOT NULL
);

-- The quotas' defaults are set from the genesis.
CREATE TABLE parties (
    id                bigint      PRIMARY KEY,
    role              text        NOT NULL,
    key               text        NOT NULL,
    recovery_key      text,
    suspended         boolean     NOT NULL DEFAULT false,
    max_accounts      numeric(20) NOT NULL,
    max_holdings      numeric(20) NOT NULL,
    max_assets        numeric(20) NOT NULL,
    max_instructions  numeric(20) NOT NULL,
    max_bytes_per_day numeric(20) NOT NULL
);

CREATE TABLE assets (
    id       bigint   PRIMARY KEY,
    symbol   text     NOT NULL,
    decimals smallint NOT NULL,
    issuer   bigint   NOT NULL
);

CREATE TABLE accounts (
    id     bigint  NOT NULL,
    member bigint  NOT NULL,
    frozen boolean NOT NULL DEFAULT false
);

-- Updating balances is most of the work, so it is done afterwards, a shard of the accounts on each
-- of several connections. `folded` has each shard's balances at that shard's height.
CREATE TABLE shards (
    shard  integer PRIMARY KEY,
    height bigint  NOT NULL
);

INSERT INTO shards SELECT generate_series(0, 3), 0;

CREATE FUNCTION shard_of(account bigint) RETURNS bigint
    LANGUAGE sql IMMUTABLE AS $$ SELECT account / 1024 % 4 $$;

-- The spare room lets a row be updated within its page, without touching the index.
CREATE TABLE folded (
    account bigint      NOT NULL,
    asset   bigint      NOT NULL,
    opening numeric(20) NOT NULL DEFAULT 0,
    amount  numeric(20) NOT NULL
) WITH (fillfactor = 80);

CREATE TABLE transactions (
    height       bigint      NOT NULL,
    time         timestamptz NOT NULL,
    -- An id too large for a bigint names nothing, and is found only in `detail`.
    from_account bigint,
    to_account   bigint,
    asset        bigint,
    index        integer     NOT NULL,
    -- For a sweep, what it moved.
    quantity     numeric(20),
    cash         numeric(20),
    reference    text NOT NULL,
    linked       boolean     NOT NULL,
    kind         text        NOT NULL,
    outcome      text        NOT NULL,
    envelope     bytea       NOT NULL,
    -- The id of the account, asset, party or motion that it created.
    created      bigint,
    -- The whole transaction, where the columns do not tell all of it.
    detail       jsonb,
    PRIMARY KEY (height, index)
);

CREATE INDEX ON transactions (from_account);
CREATE INDEX ON transactions (to_account);

-- Each debit and credit. Those of a transaction add up to zero in each asset, unless it issues or
-- redeems.
CREATE VIEW postings AS
    SELECT height, index, time, kind, reference,
           from_account AS account, to_account AS counterparty, asset, -quantity AS amount
    FROM transactions WHERE outcome = 'settled' AND from_account IS NOT NULL AND quantity > 0
UNION ALL
    SELECT height, index, time, kind, reference, to_account, from_account, asset, quantity
    FROM transactions WHERE outcome = 'settled' AND to_account IS NOT NULL AND quantity > 0
UNION ALL
    SELECT height, index, time, kind, reference, to_account, from_account, 0::bigint, -cash
    FROM transactions WHERE outcome = 'settled' AND cash > 0
UNION ALL
    SELECT height, index, time, kind, reference, from_account, to_account, 0::bigint, cash
    FROM transactions WHERE outcome = 'settled' AND cash > 0;

-- What is folded, and the postings of the last moments that are not. The bounds on the height let
-- the planner see that there are few of those.
CREATE VIEW balance_parts AS
    SELECT account, asset, opening, amount FROM folded
UNION ALL
    SELECT account, asset, 0::numeric(20), amount
    FROM postings JOIN shards ON shard = shard_of(account) AND postings.height > shards.height
    WHERE postings.height > (SELECT min(height) FROM shards)
      AND postings.height <= (SELECT height FROM progress);

CREATE VIEW balances AS
    SELECT account, asset, sum(opening) AS opening, sum(amount) AS amount
    FROM balance_parts GROUP BY account, asset;

-- An amount in whole units, with exactly the asset's decimals.
CREATE FUNCTION in_units(amount numeric, decimals integer) RETURNS numeric
    LANGUAGE sql IMMUTABLE AS $$ SELECT amount * ('1e-' || decimals)::numeric $$;

-- Each posting with the balance that it left, in whole units. Select by account.
CREATE VIEW statement AS
    SELECT account, height, index, time, kind, reference, counterparty, asset, symbol,
           in_units(postings.amount, decimals) AS amount,
           in_units(coalesce(opening, 0) + sum(postings.amount) OVER earlier, decimals) AS balance
    FROM postings LEFT JOIN folded USING (account, asset) JOIN assets ON assets.id = asset
    WINDOW earlier AS (PARTITION BY account, asset ORDER BY height, index);

-- What all of a member's accounts hold, and have gained since the genesis, in whole units. Select
-- by member.
CREATE VIEW positions AS
    SELECT member, asset, symbol,
           in_units(sum(amount), decimals) AS held,
           in_units(sum(amount - opening), decimals) AS net
    FROM accounts JOIN balance_parts ON account = accounts.id JOIN assets ON assets.id = asset
    GROUP BY member, asset, symbol, decimals;

-- Every step that the governors took. A decision was carried out where the outcome is 'settled' and
-- the kind is not 'withdraw'. One that needed no second envelope has no motion.
CREATE INDEX ON transactions (height, index) WHERE kind IN ('propose', 'approve', 'withdraw');

CREATE VIEW governance AS
    SELECT height, index, time, kind, outcome,
           CASE WHEN kind = 'propose' AND outcome = 'pending' THEN created
                ELSE (detail -> kind ->> 'motion')::numeric END AS motion,
           detail -> kind -> 'decision' AS decision
    FROM transactions WHERE kind IN ('propose', 'approve', 'withdraw');
