-- A subscriber copies rows that the publisher's triggers have checked and recorded.
-- As a SQL function in a WHEN condition, its body would be parsed again for each statement.
CREATE OR REPLACE FUNCTION phasegate.is_replication_worker() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_stat_subscription WHERE pid = pg_backend_pid());
END $$;
