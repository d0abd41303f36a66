-- A part of the step from format 12 to 13: what came with protocol 3 for paying once.

-- Each turn that has run, kept whole so that `tallyrun recover` can check it once validators have pruned it.
-- `envelope` and `result` are the canonical bytes of the envelope and of its certified result.
CREATE TABLE turns (
    party    bigint           NOT NULL,
    name     text COLLATE "C" NOT NULL,
    head     bytea            PRIMARY KEY,
    after    bytea            NOT NULL,
    height   bigint           NOT NULL,
    index    integer          NOT NULL,
    time     timestamptz      NOT NULL,
    envelope bytea            NOT NULL,
    result   bytea            NOT NULL
);

CREATE INDEX ON turns (party, name, height, index);

ALTER TABLE accounts ADD needs_consent boolean NOT NULL DEFAULT false;
ALTER TABLE written_dated_instructions ADD withheld boolean NOT NULL DEFAULT false;
ALTER TABLE written_obligations
    ADD low_withheld boolean NOT NULL DEFAULT false, ADD high_withheld boolean NOT NULL DEFAULT false;
ALTER TABLE obligation_events
    ADD low_withheld boolean NOT NULL DEFAULT false, ADD high_withheld boolean NOT NULL DEFAULT false;
