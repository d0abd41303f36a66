-- The step from format 11 to 12.

-- The view `obligations` subtracts what each account has on hold.
CREATE INDEX IF NOT EXISTS holds_by_account ON open_instructions (account) WHERE hold;

-- What remained of an obligation in the snapshot that the export began with. Both are NULL for a later one.
ALTER TABLE written_obligations ADD opening_quantity numeric, ADD opening_cash numeric;
CREATE INDEX ON written_obligations (trade) WHERE opening_quantity IS NOT NULL;

-- An earlier export did not note that. It is what remains now, with what has settled since, and less the
-- trades that came later.
WITH later AS (
    SELECT id, count(*) AS trades, sum(sign * quantity) AS quantity, sum(sign * cash) AS cash FROM (
        SELECT id, CASE from_account WHEN low_account THEN 1 ELSE -1 END AS sign, booked.quantity, booked.cash
        FROM written_obligations AS owed JOIN written_transactions AS booked
          ON (least(from_account, to_account), greatest(from_account, to_account),
              booked.asset, booked.currency, booked.settle_at)
           = (low_account, high_account, owed.asset, owed.currency, owed.settle_at)
        WHERE owed.trade IS NULL AND kind = 'book' AND outcome = 'matched'
          AND height <= (SELECT height FROM progress)
    UNION ALL
        SELECT owed.id, CASE account WHEN low_account THEN 1 ELSE -1 END, sale.quantity, sale.cash
        FROM written_obligations AS owed JOIN written_dated_instructions AS sale ON obligation = owed.id
        WHERE side = 'deliver') AS each
    GROUP BY id),
settled AS (
    SELECT id, sum(gain) FILTER (WHERE is_quantity) AS quantity, sum(gain) FILTER (WHERE NOT is_quantity) AS cash
    FROM (
        -- What `low` gained, whether the export has its posting, that of `high`, or both.
        SELECT DISTINCT id, height, index, leg.asset = owed.asset AS is_quantity,
               CASE account WHEN low_account THEN amount ELSE -amount END AS gain
        FROM written_obligations AS owed JOIN leg_postings AS leg ON obligation = id) AS each
    GROUP BY id)
UPDATE written_obligations AS owed
SET opening_quantity = owed.quantity - coalesce(settled.quantity, 0) - coalesce(later.quantity, 0),
    opening_cash = owed.cash + coalesce(settled.cash, 0) - coalesce(later.cash, 0)
FROM written_obligations AS same LEFT JOIN later USING (id) LEFT JOIN settled USING (id)
WHERE same.id = owed.id AND owed.trades > coalesce(later.trades, 0)
  AND (SELECT opening_height > 0 FROM progress);

-- The instructions that were pending in that snapshot. No transaction of the export has their references.
CREATE TABLE opening_instructions (LIKE open_instructions INCLUDING INDEXES);
INSERT INTO opening_instructions
    SELECT * FROM open_instructions WHERE height <= (SELECT opening_height FROM progress);

-- These find a net's trades. An index on one account would read all that a clearing house ever had.
CREATE INDEX books_by_net ON written_transactions (from_account, to_account, asset, currency, settle_at)
    WHERE kind = 'book' AND outcome = 'matched';
DROP INDEX IF EXISTS written_dated_instructions_obligation_idx;
CREATE INDEX sides_by_obligation ON written_dated_instructions (obligation, trade, height, index)
    WHERE obligation IS NOT NULL;

-- Otherwise nothing can be deleted from it while it is in a publication.
ALTER TABLE memory REPLICA IDENTITY FULL;

-- `statement_page` reads `leg_postings` with its caller's rights, and `postings` shows the same rows.
DO $$
DECLARE
    reader text;
BEGIN
    FOR reader IN
        SELECT CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END
        FROM pg_class, aclexplode(relacl) WHERE oid = to_regclass('postings') AND privilege_type = 'SELECT'
    LOOP
        EXECUTE 'GRANT SELECT ON leg_postings TO ' || reader;
    END LOOP;
END $$;

-- The turn of the exporter that alone may write this shard. Each draws a number whenever it starts.
ALTER TABLE shards ADD turn bigint;
