-- Holds the result of lastval() after phasegate.restore_last_value. Only a session's own value is
-- used. Every role that writes a baselined table must be able to read it, also without the schema.
CREATE SEQUENCE phasegate.last_values MINVALUE -9223372036854775808 CYCLE;
GRANT SELECT, UPDATE ON SEQUENCE phasegate.last_values TO PUBLIC;
