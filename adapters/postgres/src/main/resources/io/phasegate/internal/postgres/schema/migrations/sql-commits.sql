-- Writers without a session, which are fenced by their versions instead of an epoch

-- TABLE=VERSION for each version of a SQL table that the fence admits.
ALTER TABLE phasegate.control ADD admitted_versions text[] NOT NULL DEFAULT '{}';
