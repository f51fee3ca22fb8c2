-- The server refuses DDL on a table whose deferred triggers are pending. So a transaction with DDL
-- records its changed rows at once. Its phasegate.commit_check is 'early' until the fence check.

-- Stays empty. Its deferred trigger refuses a commit without the fence check.
CREATE UNLOGGED TABLE phasegate.commit_guards (transaction_id xid8);

-- Stays empty. An application's deferred constraint can wait for another transaction, so its messages
-- move to the outbox, and lock the counter, in a later deferred trigger. Their sequences start at 1.
CREATE UNLOGGED TABLE phasegate.staged_messages (LIKE phasegate.outbox INCLUDING DEFAULTS);

-- A payload has the same column in each version, so an edit must name the version that it writes.
UPDATE phasegate.control SET admitted_versions = admitted_versions
  || ARRAY(SELECT format || '=' || write_version FROM phasegate.formats WHERE write_version IS NOT NULL)
WHERE store = 'TABLE';

-- Stays empty. An inserted ID blocks other insertions until the commit, also after its deletion, and
-- needs no entry in the server's lock table.
CREATE UNLOGGED TABLE phasegate.key_locks (id bigint PRIMARY KEY);
