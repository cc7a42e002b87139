-- The catalog's relations, with the names and types that PostgreSQL's manual gives them.
-- contents.rs fills a few of the tables. The others are empty, since we have no indexes, constraints, triggers and so on.
-- A column that a row does not name has its DEFAULT, or else false, 0, an empty "char" or null, according to its type.

CREATE TABLE pg_namespace (oid oid, nspname name, nspowner oid DEFAULT 10, nspacl text[]);
CREATE TABLE pg_class (
  oid oid, relname name, relnamespace oid, reltype oid, reloftype oid, relowner oid DEFAULT 10, relam oid, relfilenode oid,
  reltablespace oid, relpages int4, reltuples float4 DEFAULT -1, relallvisible int4, reltoastrelid oid, relhasindex bool,
  relisshared bool, relpersistence "char" DEFAULT 'p', relkind "char", relnatts int2, relchecks int2, relhasrules bool,
  relhastriggers bool, relhassubclass bool, relrowsecurity bool, relforcerowsecurity bool, relispopulated bool DEFAULT true,
  relreplident "char" DEFAULT 'd', relispartition bool, relrewrite oid, relacl text[], reloptions text[], relpartbound text);
CREATE TABLE pg_attribute (
  attrelid oid, attname name, atttypid oid, attstattarget int4 DEFAULT -1, attlen int2, attnum int2, attndims int4,
  atttypmod int4 DEFAULT -1, attbyval bool, attalign "char" DEFAULT 'i', attstorage "char" DEFAULT 'p', attcompression "char",
  attnotnull bool, atthasdef bool, atthasmissing bool, attidentity "char", attgenerated "char", attisdropped bool,
  attislocal bool DEFAULT true, attinhcount int4, attcollation oid, attacl text[], attoptions text[], attfdwoptions text[]);
CREATE TABLE pg_type (
  oid oid, typname name, typnamespace oid DEFAULT 11, typowner oid DEFAULT 10, typlen int2, typbyval bool, typtype "char",
  typcategory "char", typispreferred bool, typisdefined bool DEFAULT true, typdelim "char" DEFAULT ',', typrelid oid,
  typsubscript regproc, typelem oid, typarray oid, typinput regproc, typoutput regproc, typreceive regproc, typsend regproc,
  typmodin regproc, typmodout regproc, typanalyze regproc, typalign "char" DEFAULT 'i', typstorage "char" DEFAULT 'p',
  typnotnull bool, typbasetype oid, typtypmod int4 DEFAULT -1, typndims int4, typcollation oid, typdefaultbin text,
  typdefault text, typacl text[]);
CREATE TABLE pg_proc (
  oid oid, proname name, pronamespace oid DEFAULT 11, proowner oid DEFAULT 10, prolang oid, procost float4, prorows float4,
  provariadic oid, prokind "char" DEFAULT 'f', prosecdef bool, proleakproof bool, proisstrict bool, proretset bool,
  provolatile "char" DEFAULT 'i', proparallel "char" DEFAULT 's', pronargs int2, pronargdefaults int2, prorettype oid,
  proargtypes oid[], proallargtypes oid[], proargmodes "char"[], proargnames text[], prosrc text, probin text,
  proconfig text[], proacl text[]);
CREATE TABLE pg_roles (
  oid oid, rolname name, rolsuper bool, rolinherit bool DEFAULT true, rolcreaterole bool, rolcreatedb bool, rolcanlogin bool,
  rolreplication bool, rolconnlimit int4 DEFAULT -1, rolpassword text, rolvaliduntil timestamptz, rolbypassrls bool,
  rolconfig text[]);
CREATE TABLE pg_cursors (
  name text, statement text, is_holdable bool, is_binary bool, is_scrollable bool, creation_time timestamptz);
CREATE TABLE pg_database (
  oid oid, datname name, datdba oid DEFAULT 10, encoding int4 DEFAULT 6, datcollate text DEFAULT 'C', datctype text DEFAULT 'C',
  datistemplate bool, datallowconn bool DEFAULT true, datconnlimit int4 DEFAULT -1, datlastsysoid oid,
  dattablespace oid DEFAULT 1663, datacl text[]);
CREATE TABLE pg_tablespace (oid oid, spcname name, spcowner oid DEFAULT 10, spcacl text[], spcoptions text[]);
CREATE TABLE pg_settings (
  name text, setting text, unit text, category text, short_desc text, extra_desc text, context text DEFAULT 'user',
  vartype text DEFAULT 'string', source text, min_val text, max_val text, enumvals text[], boot_val text, reset_val text);

CREATE TABLE pg_am (oid oid, amname name, amhandler regproc, amtype "char");
CREATE TABLE pg_attrdef (oid oid, adrelid oid, adnum int2, adbin text);
CREATE TABLE pg_auth_members (roleid oid, member oid, grantor oid, admin_option bool);
CREATE TABLE pg_cast (oid oid, castsource oid, casttarget oid, castfunc oid, castcontext "char", castmethod "char");
CREATE TABLE pg_collation (
  oid oid, collname name, collnamespace oid, collowner oid, collprovider "char", collisdeterministic bool, collencoding int4,
  collcollate text, collctype text, collversion text);
CREATE TABLE pg_constraint (
  oid oid, conname name, connamespace oid, contype "char", condeferrable bool, condeferred bool, convalidated bool,
  conrelid oid, contypid oid, conindid oid, conparentid oid, confrelid oid, confupdtype "char", confdeltype "char",
  confmatchtype "char", conislocal bool, coninhcount int4, connoinherit bool, conkey int2[], confkey int2[], conexclop oid[],
  conbin text);
CREATE TABLE pg_depend (
  classid oid, objid oid, objsubid int4, refclassid oid, refobjid oid, refobjsubid int4, deptype "char");
CREATE TABLE pg_description (objoid oid, classoid oid, objsubid int4, description text);
CREATE TABLE pg_enum (oid oid, enumtypid oid, enumsortorder float4, enumlabel name);
CREATE TABLE pg_extension (
  oid oid, extname name, extowner oid, extnamespace oid, extrelocatable bool, extversion text, extconfig oid[],
  extcondition text[]);
CREATE TABLE pg_foreign_server (
  oid oid, srvname name, srvowner oid, srvfdw oid, srvtype text, srvversion text, srvacl text[], srvoptions text[]);
CREATE TABLE pg_foreign_table (ftrelid oid, ftserver oid, ftoptions text[]);
CREATE TABLE pg_index (
  indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool, indnullsnotdistinct bool,
  indisprimary bool, indisexclusion bool,
  indimmediate bool, indisclustered bool, indisvalid bool, indcheckxmin bool, indisready bool, indislive bool,
  indisreplident bool, indkey int2[], indcollation oid[], indclass oid[], indoption int2[], indexprs text, indpred text);
CREATE TABLE pg_indexes (schemaname name, tablename name, indexname name, tablespace name, indexdef text);
CREATE TABLE pg_inherits (inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool);
CREATE TABLE pg_language (oid oid, lanname name, lanowner oid, lanispl bool, lanpltrusted bool, lanacl text[]);
CREATE TABLE pg_opclass (
  oid oid, opcmethod oid, opcname name, opcnamespace oid, opcowner oid, opcfamily oid, opcintype oid, opcdefault bool,
  opckeytype oid);
CREATE TABLE pg_partitioned_table (partrelid oid, partstrat "char", partnatts int2, partdefid oid, partattrs int2[]);
CREATE TABLE pg_policy (
  oid oid, polname name, polrelid oid, polcmd "char", polpermissive bool, polroles oid[], polqual text, polwithcheck text);
CREATE TABLE pg_publication (
  oid oid, pubname name, pubowner oid, puballtables bool, pubinsert bool, pubupdate bool, pubdelete bool, pubtruncate bool,
  pubviaroot bool);
CREATE TABLE pg_publication_rel (oid oid, prpubid oid, prrelid oid);
CREATE TABLE pg_range (
  rngtypid oid, rngsubtype oid, rngmultitypid oid, rngcollation oid, rngsubopc oid, rngcanonical regproc, rngsubdiff regproc);
CREATE TABLE pg_rewrite (oid oid, rulename name, ev_class oid, ev_type "char", ev_enabled "char", is_instead bool);
CREATE TABLE pg_sequence (
  seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, seqmin int8, seqcache int8, seqcycle bool);
CREATE TABLE pg_shdescription (objoid oid, classoid oid, description text);
CREATE TABLE pg_stat_user_tables (relid oid, schemaname name, relname name, n_live_tup int8, n_dead_tup int8);
CREATE TABLE pg_statistic_ext (
  oid oid, stxrelid oid, stxname name, stxnamespace oid, stxowner oid, stxstattarget int4, stxkeys int2[], stxkind "char"[]);
CREATE TABLE pg_trigger (
  oid oid, tgrelid oid, tgparentid oid, tgname name, tgfoid oid, tgtype int2, tgenabled "char", tgisinternal bool,
  tgconstrrelid oid, tgconstrindid oid, tgconstraint oid, tgdeferrable bool, tginitdeferred bool);
-- pg_get_keywords() lists the words that are reserved beyond those of standard SQL, and we have none.
CREATE TABLE pg_get_keywords (word text, catcode "char", barelabel bool, catdesc text, baredesc text);

CREATE VIEW pg_tables AS
SELECT nspname AS schemaname, relname AS tablename, pg_get_userbyid(relowner) AS tableowner, NULL::name AS tablespace,
  false AS hasindexes, false AS hasrules, false AS hastriggers, false AS rowsecurity
FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'r';

CREATE VIEW pg_views AS
SELECT nspname AS schemaname, relname AS viewname, pg_get_userbyid(relowner) AS viewowner, pg_get_viewdef(pg_class.oid) AS definition
FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'v';

CREATE VIEW pg_matviews AS
SELECT nspname AS schemaname, relname AS matviewname, pg_get_userbyid(relowner) AS matviewowner, NULL::name AS tablespace,
  false AS hasindexes, true AS ispopulated, pg_get_viewdef(pg_class.oid) AS definition
FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'm';

CREATE VIEW pg_user AS
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper, rolreplication AS userepl,
  rolbypassrls AS usebypassrls, rolpassword AS passwd, rolvaliduntil AS valuntil, rolconfig AS useconfig
FROM pg_roles WHERE rolcanlogin;

CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, nspname AS schema_name, pg_get_userbyid(nspowner) AS schema_owner
FROM pg_namespace;

CREATE VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, nspname AS table_schema, relname AS table_name,
  CASE relkind WHEN 'v' THEN 'VIEW' ELSE 'BASE TABLE' END AS table_type, NULL::name AS self_referencing_column_name,
  NULL::text AS reference_generation, NULL::name AS user_defined_type_catalog, NULL::name AS user_defined_type_schema,
  NULL::name AS user_defined_type_name, 'NO' AS is_insertable_into, 'NO' AS is_typed, NULL::text AS commit_action
FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace;

CREATE VIEW information_schema.views AS
SELECT current_database() AS table_catalog, schemaname AS table_schema, viewname AS table_name,
  definition AS view_definition, 'NONE' AS check_option, 'NO' AS is_updatable, 'NO' AS is_insertable_into
FROM pg_views;

CREATE VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, nspname AS table_schema, relname AS table_name, attname AS column_name,
  attnum::int4 AS ordinal_position, NULL::text AS column_default, CASE WHEN attnotnull THEN 'NO' ELSE 'YES' END AS is_nullable,
  CASE WHEN typelem <> 0 THEN 'ARRAY' ELSE format_type(atttypid, NULL) END AS data_type,
  NULL::int4 AS character_maximum_length, NULL::int4 AS character_octet_length,
  CASE typname WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64 WHEN 'float4' THEN 24 WHEN 'float8' THEN 53 END
    AS numeric_precision,
  CASE WHEN typname IN ('int2', 'int4', 'int8', 'float4', 'float8') THEN 2 END AS numeric_precision_radix,
  CASE WHEN typname IN ('int2', 'int4', 'int8') THEN 0 END AS numeric_scale,
  CASE typname WHEN 'timestamptz' THEN 3 WHEN 'date' THEN 0 END AS datetime_precision,
  NULL::text AS interval_type, NULL::name AS character_set_name, NULL::name AS collation_schema, NULL::name AS collation_name,
  NULL::name AS domain_schema, NULL::name AS domain_name, current_database() AS udt_catalog, 'pg_catalog'::name AS udt_schema,
  typname AS udt_name, attnum::name AS dtd_identifier, 'NO' AS is_identity, NULL::text AS identity_generation,
  'NEVER' AS is_generated, NULL::text AS generation_expression, 'NO' AS is_updatable
FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_namespace n ON n.oid = relnamespace
  JOIN pg_type t ON t.oid = atttypid;

CREATE VIEW information_schema.table_privileges AS
SELECT pg_get_userbyid(10) AS grantor, current_user AS grantee, table_catalog, table_schema, table_name,
  'SELECT' AS privilege_type, 'NO' AS is_grantable, 'YES' AS with_hierarchy
FROM information_schema.tables;

CREATE TABLE information_schema.table_constraints (
  constraint_catalog name, constraint_schema name, constraint_name name, table_catalog name, table_schema name,
  table_name name, constraint_type text, is_deferrable text, initially_deferred text, enforced text);
CREATE TABLE information_schema.key_column_usage (
  constraint_catalog name, constraint_schema name, constraint_name name, table_catalog name, table_schema name,
  table_name name, column_name name, ordinal_position int4, position_in_unique_constraint int4);
CREATE TABLE information_schema.constraint_column_usage (
  table_catalog name, table_schema name, table_name name, column_name name, constraint_catalog name, constraint_schema name,
  constraint_name name);
CREATE TABLE information_schema.referential_constraints (
  constraint_catalog name, constraint_schema name, constraint_name name, unique_constraint_catalog name,
  unique_constraint_schema name, unique_constraint_name name, match_option text, update_rule text, delete_rule text);
CREATE TABLE information_schema.routines (
  specific_catalog name, specific_schema name, specific_name name, routine_catalog name, routine_schema name,
  routine_name name, routine_type text, data_type text, routine_definition text);
CREATE TABLE information_schema.sequences (
  sequence_catalog name, sequence_schema name, sequence_name name, data_type text, start_value text, increment text);
