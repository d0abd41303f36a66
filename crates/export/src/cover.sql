-- A part of the step from format 12 to 13: lines, prices, pledges and close-outs.

-- What each member has laid down for all the lines that it gives. One that has sent nothing may have no row.
CREATE TABLE creditors (
    member         bigint      PRIMARY KEY,
    requires_lines boolean     NOT NULL,
    poster         bigint,
    -- That of its last update of prices, and the last time at which they are current.
    number         bigint      NOT NULL,
    good_until     timestamptz NOT NULL
);

-- For an asset's smallest unit, in a unit of the member's choice.
CREATE TABLE prices (
    member       bigint      NOT NULL,
    asset        bigint      NOT NULL,
    bid          numeric(20) NOT NULL,
    ask          numeric(20) NOT NULL,
    pledge_limit numeric(20) NOT NULL,
    PRIMARY KEY (member, asset)
) WITH (fillfactor = 50);

-- Each decision of the governors. It has no end while it lasts, and one from before the opening has no beginning.
CREATE TABLE close_outs (
    id         bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    defaulter  bigint NOT NULL,
    survivor   bigint NOT NULL,
    height     bigint,
    time       timestamptz,
    end_height bigint,
    end_time   timestamptz
);

-- The columns are explained at the view `lines`.
CREATE TABLE written_lines (
    creditor bigint NOT NULL,
    debtor   bigint NOT NULL,
    credit   numeric(39),
    PRIMARY KEY (creditor, debtor)
);

CREATE TABLE written_pledges (
    account  bigint      NOT NULL,
    asset    bigint      NOT NULL,
    creditor bigint      NOT NULL,
    quantity numeric(20) NOT NULL,
    PRIMARY KEY (account, asset, creditor)
);

-- Only in one member's part, whose `accounts` lack those of its counterparties. The member of any account is
-- `members[account % 256]` in the row whose `page` is `account / 256`.
CREATE TABLE owners (
    page    bigint    PRIMARY KEY,
    members integer[] NOT NULL
);
