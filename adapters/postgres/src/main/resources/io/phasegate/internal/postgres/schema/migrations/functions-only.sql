-- A schema version that changes no table.
SELECT;
