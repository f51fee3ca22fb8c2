-- A table without a key identifies a deleted row by its visible values, which several rows can have.
ALTER TABLE phasegate.deleted_rows ADD keyless_table_id oid, ADD is_ambiguous boolean NOT NULL DEFAULT false;
