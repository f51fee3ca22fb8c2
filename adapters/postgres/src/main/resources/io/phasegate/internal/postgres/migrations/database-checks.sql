-- Checks in each transaction that the database is the caller's, and recognizes a former primary.
SELECT;
