-- Locks some relations against all readers.
--
-- Readers lock in any order. So only the first lock, for which nothing is held, is waited for without a limit. Any
-- other wait ends before a reader's check for a deadlock can find it. If a reader in the way is itself waiting, or
-- stays for long, all locks are given back, and that relation comes first in the next round.
--
-- Readers that take two of them in opposite orders, and never all pause, can keep that up for ever. So after some time
-- it gives up, which leaves them to `gates.rs`. Where that has no sessions, it is run again and insists: it waits until
-- the check of a reader that waits for it finds the deadlock, and fails that reader's query.
DO $$
DECLARE
    -- A reader locks a view before what it is made of, which is mostly older.
    wanted regclass[] := ARRAY(
        SELECT oid FROM unnest('{NAMES}'::text[]) AS name
        JOIN pg_class ON oid = to_regclass(name) ORDER BY relkind = 'v' DESC, oid DESC);
    brief integer := (SELECT greatest(setting::integer / 2, 1) FROM pg_settings WHERE name = 'deadlock_timeout');
    most_waits integer := 2;
    insists boolean := INSISTS;
    gives_up_at timestamptz;
    is_waited_for boolean;
    target regclass;
BEGIN
    LOOP
        BEGIN
            FOREACH target IN ARRAY wanted LOOP
                FOR waits IN 0..most_waits LOOP
                    is_waited_for := target <> wanted[1] AND EXISTS (
                        SELECT FROM pg_locks AS held JOIN pg_locks AS asked USING (pid)
                        JOIN pg_database ON pg_database.oid = held.database
                        WHERE (held.relation, datname) = (target, current_database())
                          AND held.granted AND NOT asked.granted);
                    IF waits = most_waits OR is_waited_for
                        AND NOT (waits < 4 AND most_waits > 10 AND insists)
                    THEN
                        RAISE lock_not_available;
                    ELSIF is_waited_for THEN
                        -- The readers in the way must begin to wait before this does.
                        PERFORM pg_sleep(brief / 2000.0), set_config('lock_timeout', (brief * 19 / 10)::text, true);
                    END IF;
                    BEGIN
                        -- This changes nothing. `LOCK` would also wait for all that a view is made of.
                        EXECUTE (SELECT format('ALTER TABLE %s OWNER TO %s', target, relowner::regrole)
                                 FROM pg_class WHERE oid = target);
                        EXIT;
                    EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
                        CONTINUE;
                    END;
                END LOOP;
                PERFORM set_config('lock_timeout', brief::text, true);
            END LOOP;
            SET LOCAL lock_timeout = 0;
            SET LOCAL tallyrun.has_locks = true;
            RETURN;
        EXCEPTION WHEN lock_not_available THEN
            wanted := target || array_remove(wanted, target);
            most_waits := most_waits + 1;
            gives_up_at := coalesce(gives_up_at, clock_timestamp() + interval '3 s');
            EXIT WHEN clock_timestamp() > gives_up_at AND NOT insists;
        END;
    END LOOP;
END $$
