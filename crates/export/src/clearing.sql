-- The tables of obligations, which follow those of `schema.sql`. This is also the step from format 10 to
-- 11. An amount that is owed can pass 64 bits, and so can one leg of a set.

ALTER TABLE progress ADD opening_time timestamptz;
-- An export that began at a snapshot did not note its time, so this takes one that is no earlier.
UPDATE progress SET opening_time = CASE opening_height WHEN 0 THEN '-infinity' ELSE coalesce(
    (SELECT time FROM written_transactions ORDER BY height, index LIMIT 1), now()) END;

ALTER TABLE written_transactions ADD currency bigint, ADD settle_at timestamptz;

-- The columns are explained at the view `obligations`. A `book` does not name the members, so those of a
-- net are NULL until its first event.
CREATE TABLE written_obligations (
    id             bytea       PRIMARY KEY,
    state          text        NOT NULL,
    low_account    bigint      NOT NULL,
    high_account   bigint      NOT NULL,
    low_member     bigint,
    high_member    bigint,
    asset          bigint      NOT NULL,
    currency       bigint      NOT NULL,
    settle_at      timestamptz NOT NULL,
    quantity       numeric     NOT NULL,
    cash           numeric     NOT NULL,
    trades         bigint      NOT NULL,
    whole          boolean     NOT NULL,
    trade          text COLLATE "C",
    low_reference  text COLLATE "C",
    high_reference text COLLATE "C",
    low_mark       text        NOT NULL,
    high_mark      text        NOT NULL,
    due_since      timestamptz
) WITH (fillfactor = 75);

CREATE INDEX ON written_obligations (low_account, high_account, asset, settle_at);
CREATE INDEX ON written_obligations (high_account);
CREATE INDEX ON written_obligations (trade) WHERE trade IS NOT NULL;
CREATE INDEX ON written_obligations (settle_at) WHERE state IN ('open', 'due');

-- Each 'due', 'settled', 'marked', 'waived' and 'lapsed', with the obligation as it stood afterwards. One that
-- no transaction brought about has no index.
CREATE TABLE obligation_events (
    height     bigint      NOT NULL,
    index      integer,
    time       timestamptz NOT NULL,
    obligation bytea       NOT NULL,
    change     text        NOT NULL,
    quantity   numeric     NOT NULL,
    cash       numeric     NOT NULL,
    low_mark   text        NOT NULL,
    high_mark  text        NOT NULL
);

CREATE INDEX ON obligation_events (obligation);

-- What each leg of a `settle` gave to an account or took from it. These are among the view `postings`.
CREATE TABLE leg_postings (
    height       bigint      NOT NULL,
    index        integer,
    time         timestamptz NOT NULL,
    obligation   bytea       NOT NULL,
    trade        text COLLATE "C",
    reference    text COLLATE "C",
    account      bigint      NOT NULL,
    counterparty bigint,
    asset        bigint      NOT NULL,
    amount       numeric     NOT NULL
);

CREATE INDEX ON leg_postings (height);
CREATE INDEX ON leg_postings (account, height);

-- Those that the ledger has kept. The columns are explained at the view `dated_instructions`.
CREATE TABLE written_dated_instructions (
    id           bytea       PRIMARY KEY,
    trade        text COLLATE "C" NOT NULL,
    member       bigint      NOT NULL,
    counterparty bigint      NOT NULL,
    valid_until  timestamptz NOT NULL,
    side         text        NOT NULL,
    account      bigint      NOT NULL,
    asset        bigint      NOT NULL,
    quantity     numeric(20) NOT NULL,
    currency     bigint      NOT NULL,
    cash         numeric(20) NOT NULL,
    settle_at    timestamptz NOT NULL,
    net          boolean     NOT NULL,
    whole        boolean     NOT NULL,
    revision     smallint    NOT NULL,
    reference    text COLLATE "C",
    height       bigint,
    index        integer,
    status       text        NOT NULL,
    obligation   bytea
);

CREATE INDEX ON written_dated_instructions (trade);
CREATE INDEX ON written_dated_instructions (obligation) WHERE obligation IS NOT NULL;
CREATE INDEX ON written_dated_instructions (reference) WHERE reference IS NOT NULL;
CREATE INDEX ON written_dated_instructions (member) WHERE status = 'pending';
