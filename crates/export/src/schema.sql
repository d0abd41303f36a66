-- The export's tables. `views.sql` has what is built on them. Amounts count an asset's smallest
-- units. Any query sees the ledger exactly as it was at `progress.height`, unless it names one of
-- the exporter's own tables, which are in the second half of this file.

CREATE TABLE progress (
    only_row       boolean PRIMARY KEY DEFAULT true CHECK (only_row),
    format         integer NOT NULL,
    network        text    NOT NULL,
    -- Whose part this is, or NULL if it is the whole ledger.
    member         bigint,
    -- The height of the opening balances: 0, or that of the snapshot that the export began with.
    opening_height bigint  NOT NULL,
    height         bigint  NOT NULL,
    -- The id of that height's checkpoint, which the next block must name.
    checkpoint     text    NOT NULL
);

-- One row, with the ends of epochs that the exporters have verified, which may be past `progress.height`.
CREATE TABLE memory (
    saved bytea NOT NULL
);

-- The quotas' defaults are set from the genesis.
CREATE TABLE parties (
    id                bigint      PRIMARY KEY,
    name              text        NOT NULL,
    role              text        NOT NULL,
    key               text        NOT NULL,
    recovery_key      text,
    suspended         boolean     NOT NULL DEFAULT false,
    max_accounts      numeric(20) NOT NULL,
    max_holdings      numeric(20) NOT NULL,
    max_assets        numeric(20) NOT NULL,
    max_work_per_day numeric(20) NOT NULL,
    max_instructions  numeric(20) NOT NULL
);

-- Every key that a party has had, with the transaction that gave it. Those that it had at the
-- opening have that height, and an index past every transaction's.
CREATE TABLE keys (
    key     text   NOT NULL,
    party   bigint NOT NULL,
    -- 'signing' or 'recovery'.
    purpose text   NOT NULL,
    height  bigint NOT NULL,
    index   bigint NOT NULL
);

CREATE INDEX ON keys (key, height, index);
CREATE INDEX ON keys (party, purpose, height, index);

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

-- The exporter's own tables follow.
--
-- The work is divided into shards, each on a connection of its own. One of the task 'write' has
-- written its share of the envelopes up to its height, which may be past `progress.height` until the
-- run is visible, or an exporter that starts has discarded it. One of
-- the task 'fold' has added the postings of its share of the accounts to `folded` up to its height,
-- which may be short of that.
CREATE TABLE shards (
    task   text    NOT NULL,
    shard  integer NOT NULL,
    height bigint  NOT NULL,
    PRIMARY KEY (task, shard)
);

CREATE FUNCTION shard_of(account bigint) RETURNS bigint
    LANGUAGE sql IMMUTABLE AS $$ SELECT account % 8 $$;

-- The spare room lets a row be updated within its page, without touching the index. The server tidies
-- a page whenever it is fuller than the fill factor, so that is raised once the opening rows are in.
CREATE TABLE folded (
    account bigint      NOT NULL,
    asset   bigint      NOT NULL,
    opening numeric(20) NOT NULL DEFAULT 0,
    amount  numeric(20) NOT NULL CHECK (amount >= 0)
) WITH (fillfactor = 75);

CREATE TABLE written_envelopes (
    height      bigint  NOT NULL,
    first_index integer NOT NULL,
    id          bytea   NOT NULL,
    signers     bytea[] NOT NULL,
    PRIMARY KEY (height, first_index)
);

-- The columns are explained at the view `transactions`.
CREATE TABLE written_transactions (
    height       bigint      NOT NULL,
    time         timestamptz NOT NULL,
    index        integer     NOT NULL,
    first_index  integer     NOT NULL,
    from_account bigint,
    to_account   bigint,
    asset        bigint,
    quantity     numeric(20),
    cash         numeric(20),
    reference    text COLLATE "C",
    to_reference text COLLATE "C",
    linked       boolean     NOT NULL,
    kind         text        NOT NULL,
    outcome      text        NOT NULL,
    trade        text COLLATE "C",
    member       bigint,
    counterparty bigint,
    valid_until  timestamptz,
    side         text,
    hold         boolean,
    created      bigint,
    detail       jsonb,
    PRIMARY KEY (height, index)
);

CREATE INDEX ON written_transactions (from_account, height) WHERE from_account IS NOT NULL;
CREATE INDEX ON written_transactions (to_account, height) WHERE to_account IS NOT NULL;
CREATE INDEX ON written_transactions (reference) WHERE reference IS NOT NULL;
CREATE INDEX ON written_transactions (to_reference) WHERE to_reference IS NOT NULL;
CREATE INDEX ON written_transactions (trade, member) WHERE trade IS NOT NULL;
CREATE INDEX ON written_transactions (member) WHERE kind = 'instruct' AND outcome NOT IN ('settled', 'pending');
CREATE INDEX ON written_transactions (height, index) WHERE kind IN ('propose', 'approve', 'withdraw');

-- Instructions that are pending, and those that were cancelled or expired. A pair of members can
-- use a trade id again only after its validity, so the first four columns name one instruction.
CREATE TABLE open_instructions (
    trade        text COLLATE "C" NOT NULL,
    member       bigint      NOT NULL,
    counterparty bigint      NOT NULL,
    valid_until  timestamptz NOT NULL,
    side         text        NOT NULL,
    hold         boolean     NOT NULL,
    account      bigint      NOT NULL,
    asset        bigint      NOT NULL,
    quantity     numeric(20) NOT NULL,
    cash         numeric(20) NOT NULL,
    reference    text COLLATE "C",
    height       bigint      NOT NULL,
    index        integer     NOT NULL,
    PRIMARY KEY (trade, member, counterparty, valid_until)
);

-- Here the height and the time are those of the end. An expiry has no index.
CREATE TABLE lapsed_instructions (
    LIKE open_instructions INCLUDING INDEXES,
    time   timestamptz NOT NULL,
    status text        NOT NULL
);

ALTER TABLE lapsed_instructions ALTER index DROP NOT NULL;
CREATE INDEX ON lapsed_instructions (member);
