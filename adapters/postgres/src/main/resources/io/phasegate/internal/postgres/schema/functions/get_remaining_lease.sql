-- Not positive if the coordinator may have resumed a promoted standby.
-- RecoveryMonitor.FORMER_SERVER_TIMEOUT exceeds the interval.
CREATE OR REPLACE FUNCTION phasegate.get_remaining_lease(renewal_time timestamptz) RETURNS interval
LANGUAGE sql AS $$
  SELECT CASE WHEN renewal_time > clock_timestamp() THEN interval '0'
    ELSE renewal_time + interval '3 seconds' - clock_timestamp() END
$$;
