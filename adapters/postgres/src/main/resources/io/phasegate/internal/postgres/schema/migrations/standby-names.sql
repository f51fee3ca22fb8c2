-- StandbyRecords.java replaces it.
DROP FUNCTION IF EXISTS phasegate.was_known_standby(text, boolean);
