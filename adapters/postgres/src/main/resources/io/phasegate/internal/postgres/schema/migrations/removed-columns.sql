-- The columns that were dropped while a publication sent them. A subscriber can still have their
-- values when a later change adds a column of the same name.
CREATE TABLE phasegate.removed_published_columns (
  table_name text,
  column_name text,
  PRIMARY KEY (table_name, column_name)
);
