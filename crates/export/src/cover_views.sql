-- The views of lines and pledges, which follow those of `views.sql`. `cover.sql` has the tables underneath.
--
-- One member's part that was begun in an earlier format does not know whose the others' older accounts are. A
-- value that would need this is NULL.

-- What each account has on hold for the line that `creditor` has given its member.
CREATE OR REPLACE VIEW pledges AS
    SELECT creditor, coalesce(accounts.member, members[account % 256]) AS debtor, account, asset, quantity
    FROM written_pledges
    LEFT JOIN accounts ON id = account
    LEFT JOIN owners ON page = account / 256;

-- What each obligation that has not ended gives a `debtor` of each of its two assets, or takes if it is negative.
CREATE OR REPLACE VIEW standing_legs AS
    SELECT leg.*
    FROM written_obligations AS owed
    LEFT JOIN accounts AS low ON low.id = low_account
    LEFT JOIN accounts AS high ON high.id = high_account
    LEFT JOIN owners AS low_page ON low_page.page = low_account / 256
    LEFT JOIN owners AS high_page ON high_page.page = high_account / 256
    CROSS JOIN LATERAL (
        SELECT coalesce(low_member, low.member, low_page.members[low_account % 256]),
               coalesce(high_member, high.member, high_page.members[high_account % 256])) AS members (low, high)
    CROSS JOIN LATERAL (
        VALUES (members.high, members.low, asset, -quantity), (members.high, members.low, currency, cash),
               (members.low, members.high, asset, quantity), (members.low, members.high, currency, -cash)
    ) AS leg (creditor, debtor, asset, gain)
    WHERE state IN ('open', 'due');

-- Each line, valued at its creditor's prices as the ledger does. `worth` is that of the two members' obligations
-- to the debtor, and `cover` is the sum of `credit`, `pledged` and `worth`. A line that was removed has no
-- credit, is worth nothing, and stays while it has pledges. `survivor` is set during a close-out.
CREATE OR REPLACE VIEW lines AS
    WITH parts AS (
        SELECT creditor, debtor, asset, quantity AS amount, true AS is_pledge FROM pledges
    UNION ALL
        SELECT creditor, debtor, asset, sum(gain), false FROM standing_legs
        WHERE EXISTS (SELECT FROM written_lines) GROUP BY creditor, debtor, asset, gain < 0),
    sums AS MATERIALIZED (
        SELECT creditor, debtor, is_pledge,
               sum(amount * CASE WHEN amount < 0 THEN coalesce(ask, 18446744073709551615)
                                 ELSE coalesce(bid, 0) END) AS value
        FROM parts LEFT JOIN prices ON (member, prices.asset) = (creditor, parts.asset)
        GROUP BY creditor, debtor, is_pledge),
    unplaced AS MATERIALIZED (SELECT * FROM sums WHERE creditor IS NULL OR debtor IS NULL)
    SELECT line.creditor, line.debtor, credit, pledged, worth, coalesce(credit, 0) + pledged + worth AS cover,
           coalesce(good_until < (SELECT block_time FROM progress), true) AS prices_expired, survivor
    FROM written_lines AS line
    LEFT JOIN sums AS held ON (held.creditor, held.debtor) = (line.creditor, line.debtor) AND held.is_pledge
    LEFT JOIN sums AS owed ON (owed.creditor, owed.debtor) = (line.creditor, line.debtor) AND NOT owed.is_pledge
    LEFT JOIN creditors ON member = line.creditor
    LEFT JOIN close_outs ON end_height IS NULL
     AND (least(defaulter, survivor), greatest(defaulter, survivor))
       = (least(line.creditor, line.debtor), greatest(line.creditor, line.debtor))
    CROSS JOIN LATERAL (
        SELECT EXISTS (SELECT FROM unplaced WHERE is_pledge AND creditor = line.creditor),
               EXISTS (SELECT FROM unplaced WHERE NOT is_pledge)) AS lacks (pledges, obligations)
    CROSS JOIN LATERAL (
        SELECT CASE WHEN credit IS NULL THEN 0 WHEN NOT lacks.pledges THEN coalesce(held.value, 0) END,
               CASE WHEN credit IS NULL THEN 0 WHEN NOT lacks.obligations THEN coalesce(owed.value, 0) END
    ) AS valued (pledged, worth)
    WHERE credit IS NOT NULL OR held.value IS NOT NULL OR lacks.pledges;

-- What each debtor must add to bring a cover back to 0. A line whose cover is not known is here with NULL.
CREATE OR REPLACE VIEW margin_calls AS
    SELECT creditor, debtor, -cover AS amount, prices_expired, survivor FROM lines WHERE cover < 0 OR cover IS NULL;
