openapi: 3.1.0
info:
  title: Baton
  version: "1"
  description: >-
    api.md says what these routes promise. A test holds this file against a running broker.
    Every request that changes something takes the header Idempotency-Key, with which it can be repeated safely.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers: [{url: "http://127.0.0.1:8888"}]
security: [{}, {bearer: []}, {basic: []}]

paths:
  /v1/sql:
    post:
      summary: Runs a query, or a statement that changes a table or a view
      requestBody: &query
        content:
          application/json:
            schema:
              type: object
              required: [query]
              properties:
                query: {type: string}
                parameters: {type: array, items: {}}
                allow_partial: {type: boolean, default: false}
                max_lag_ms: {type: integer, minimum: 0, description: An answer that is further behind its log is a 503 stale}
                allow_stale: {type: boolean, default: false, description: Accepts a version that the broker cannot tell to be current}
                timeout_ms: {type: integer, default: 30000}
                cache: {type: boolean, default: true}
                summaries: {type: boolean, default: true}
                join_rewrites: {type: boolean, default: true}
                partitioned: {type: boolean}
                estimate: {type: boolean, default: false, description: "Allows an estimate, as estimates.md describes. An export refuses it"}
                estimate_rows: {type: integer, minimum: 1, description: About the most rows that a query may read if it allows an estimate}
                approximate_count_distinct: {type: boolean, default: false}
                time_zone: {type: string}
                label: {type: string}
      responses:
        "200": {description: The answer, content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}}
        default: &error {$ref: "#/components/responses/Error"}
  /v1/export:
    post:
      summary: Streams a result of any size
      requestBody: *query
      responses:
        "200": {description: "Frames, as api.md describes. Only the last says whether the export is whole", content: {application/octet-stream: {}}}
        default: *error
  /v1/queries:
    post:
      summary: Starts a query that runs on without its client
      requestBody: *query
      responses:
        "202":
          description: It has started
          content: {application/json: {schema: {type: object, required: [id], properties: {id: {type: string}, version: {type: integer}}}}}
        default: *error
  /v1/queries/{id}:
    parameters: &queryId [{name: id, in: path, required: true, schema: {type: string}}]
    get:
      summary: How far an asynchronous query has come
      responses:
        "200":
          description: Its state. One that has failed has the code and the message of its error
          content:
            application/json:
              schema:
                type: object
                required: [state]
                properties: {state: {enum: [running, done, failed]}, progress: {type: number}, code: {type: string}, message: {type: string}}
        default: *error
    delete:
      summary: Cancels an asynchronous query or removes its result; or cancels a query on any broker, by its id or label
      responses: {"202": {description: It is being cancelled}, default: *error}
  /v1/queries/{id}/result:
    parameters: *queryId
    get:
      summary: The answer of an asynchronous query, or its error
      responses:
        "200": {description: The answer, content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}}
        default: *error
  /v1/status:
    get:
      summary: Nodes, tables and jobs
      responses:
        "200": {description: The status, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: *error
  /v1/nodes/{node}:
    parameters: &node [{name: node, in: path, required: true, schema: {type: string}}]
    delete:
      summary: Forgets a stopped node
      responses: &committed {"200": {$ref: "#/components/responses/Committed"}, default: *error}
  /v1/nodes/{node}/drain:
    parameters: *node
    post: {summary: Starts a drain, responses: *committed}
    delete: {summary: Ends a drain, responses: *committed}
  /v1/upgrade/finish:
    post: {summary: "Allows the newest formats, if every node can read them", responses: *committed}
  /v1/tables:
    get:
      summary: The tables that the caller has a right on
      responses:
        "200":
          description: Their files
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Table"}}}}
        default: *error
    post:
      summary: Creates a table
      parameters:
        - &start_offsets {name: start_offsets, in: query, description: "After a restore: where new topics began, as `eu:120,98/us:0`", schema: {type: string}}
      requestBody: &table_body {content: &table_file {application/json: {schema: {$ref: "#/components/schemas/Table"}}}}
      responses: *committed
  /v1/tables/{table}:
    parameters: [&table {name: table, in: path, required: true, schema: {type: string}}]
    get:
      summary: A table's file. With `tuned_layout`, it has the sort columns and indexes that tuning added too
      parameters:
        - {name: tuned_layout, in: query, schema: {type: boolean, default: false}}
        - {name: formulas, in: query, description: "For `baton load`: gives the compiled formulas instead", schema: {type: boolean, default: false}}
      responses: &table_reply {"200": {description: A table file, content: *table_file}, default: *error}
    put:
      summary: Changes a table. Dropping or widening a column, or a shorter retention or `keep.raw`, needs `confirm`. A dry run says what would go
      parameters:
        - {name: dry_run, in: query, schema: {type: boolean, default: false}}
        - {name: confirm, in: query, schema: {type: boolean, default: false}}
        - *start_offsets
        - {name: leave_unread, in: query, schema: {type: boolean, default: false}}
        - {name: If-Match, in: header, description: "The ETag from reading the table; 409 if it has changed since", schema: {type: string}}
      requestBody: *table_body
      responses: {"200": {$ref: "#/components/responses/Destroyed"}, default: *error}
    delete:
      summary: Drops a table. It takes `If-Match` as an update does
      parameters: &dry_run [{name: dry_run, in: query, schema: {type: boolean, default: false}}]
      responses: &destroyed {"200": {$ref: "#/components/responses/Destroyed"}, default: *error}
  /v1/tables/{table}/advice:
    parameters: [*table]
    get:
      summary: The table file with what tuning would choose now
      parameters: [{name: budget, in: query, schema: {type: number, default: 0.5}}]
      responses: *table_reply
  /v1/tables/{table}/offsets:
    parameters: [*table]
    get:
      summary: How far each partition has come
      responses:
        "200":
          description: By partition
          content:
            application/json: {schema: {type: object, additionalProperties: {$ref: "#/components/schemas/Offsets"}}}
        default: *error
  /v1/tables/{table}/events:
    parameters: [*table]
    post:
      summary: Appends events to the built-in log
      parameters:
        - {name: partition, in: query, schema: &integer {type: integer}}
        - {name: producer, in: query, schema: &string {type: string}}
        - {name: sequence, in: query, schema: *integer}
      requestBody: {content: {application/x-ndjson: {}}}
      responses:
        "200":
          description: They are durable
          content:
            application/json:
              schema:
                type: object
                description: One range or, for a table with dedupe if no partition was named, partitions and logged_at
                anyOf: [{required: [partition, from, to]}, {required: [partitions]}]
                properties:
                  partition: *integer
                  from: *integer
                  to: *integer
                  logged_at: *string
                  partitions:
                    type: array
                    items:
                      type: object
                      required: [partition, from, to]
                      properties: {partition: *integer, from: *integer, to: *integer}
        default: *error
  /v1/tables/{table}/timeline:
    parameters: [*table]
    get:
      summary: The table's files over time, as bars, and a page of its segments
      parameters:
        - {name: interval, in: query, schema: *string}
        - {name: page, in: query, schema: {type: integer, default: 0, maximum: 65535}}
      responses:
        "200":
          description: Of the files that touch the interval
          content:
            application/json:
              schema:
                type: object
                required: [version, filled, bars, total, segments]
                properties:
                  version: *integer
                  filled: {type: [string, "null"]}
                  expired_before: {type: [string, "null"]}
                  bars:
                    type: array
                    items:
                      type: object
                      properties:
                        origin: &origin {enum: [checkpoint, seal, stream, load, compaction, shard, summary]}
                        interval: *string
                        files: *integer
                        rows: *integer
                        bytes: *integer
                  total: *integer
                  segments:
                    type: array
                    items:
                      type: object
                      properties:
                        segment: *string
                        origin: *origin
                        interval: *string
                        version: *integer
                        rows: *integer
                        bytes: *integer
                        servers: {type: array, items: *string}
                        overshadowed_by: {type: array, items: *integer}
        default: *error
  /v1/sample:
    post:
      summary: Some of a Kafka topic's latest records
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Source"}
      responses:
        "200":
          description: The records, as text
          content:
            application/json:
              schema: {type: object, required: [events], properties: {events: {type: array, items: *string}, unreadable: {type: array, items: *string}}}
        default: *error
  /v1/infer:
    post:
      summary: The table that fits a topic or the start of a file, and the rows that it would store
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                source: {$ref: "#/components/schemas/Source"}
                file: {type: object, required: [name, base64], properties: {name: *string, base64: *string, cut: {type: boolean}}}
                hints: {type: object, properties: {time_column: *string, time_format: *string, fixed_time: *string, explode: *string}}
                table: {$ref: "#/components/schemas/Table"}
      responses:
        "200":
          description: It has a table only if the request had none
          content:
            application/json:
              schema:
                type: object
                required: [notes, columns, rows, tried]
                properties:
                  table: {$ref: "#/components/schemas/Table"}
                  notes: {type: array, items: *string}
                  columns: {$ref: "#/components/schemas/Columns"}
                  rows: {type: array, items: {type: array, items: {}}}
                  tried:
                    type: object
                    properties:
                      records: *integer
                      all: {type: boolean}
                      stored_rows: *integer
                      too_old: *integer
                      filtered: *integer
                      rejected: *integer
                      reasons: {type: array, items: {type: object, properties: {reason: *string, records: *integer}}}
        default: *error
  /v1/tables/{table}/loads:
    parameters: [*table]
    get:
      summary: Lists the caller's loads that are running on the servers, or for an admin all
      responses:
        "200":
          description: The loads, and the cores of all servers
          content:
            application/json:
              schema:
                type: object
                properties:
                  cores: *integer
                  loads: {type: array, items: {type: object, properties: {load: *string, command: *string, progress: {type: number}, rows: *integer}}}
        default: *error
    post:
      summary: Begins a load, or a replacement of FROM/TO
      requestBody: {content: {application/json: {schema: {type: object, properties: {replace: *string, overwrite: {type: boolean}, sampled: {type: object, required: [one_in, interval], properties: {one_in: *integer, interval: *string}}}}}}}
      responses:
        "200":
          description: Its id, and the most that one of its files may take in memory
          content: {application/json: {schema: {type: object, properties: {load: *string, version: *integer, max_file_bytes: *integer, format: *integer, division: {type: object}, note: *string}}}}
        default: *error
  /v1/tables/{table}/loads/{load}:
    parameters: &load [*table, {name: load, in: path, required: true, schema: *string}]
    delete: {summary: Abandons a load, responses: *committed}
  /v1/tables/{table}/loads/{load}/files:
    parameters: *load
    post:
      summary: Adds a segment file to a load
      requestBody: {content: {application/octet-stream: {}}}
      responses:
        "200": {description: Its rows, content: {application/json: {schema: {type: object, properties: {rows: *integer}}}}}
        default: *error
  /v1/tables/{table}/loads/{load}/finish:
    parameters: *load
    post:
      summary: Commits a load
      requestBody:
        content: {application/json: {schema: {type: object, required: [files], properties: {files: *integer}}}}
      responses: *committed
  /v1/tables/{table}/loads/look-up:
    parameters: [*table]
    post:
      summary: Says of each object whether a load that is in force has it
      requestBody: &objects
        content:
          application/json:
            schema:
              type: object
              required: [objects]
              properties:
                objects:
                  type: array
                  items:
                    type: object
                    required: [name, etag]
                    properties:
                      name: *string
                      etag: *string
                      marker: {type: boolean, description: It has no rows. Loads that agree on its etag may share it}
                places: {type: integer, description: "Only at format 10: the first of the `places` of the load's folders"}
      responses:
        "200":
          description: Their states in the same order
          content:
            application/json:
              schema:
                type: object
                properties:
                  objects: {type: array, items: {enum: [new, loaded, changed]}}
        default: *error
  /v1/tables/{table}/loads/{load}/objects:
    parameters: *load
    post: {summary: Adds to the objects that a load reads, requestBody: *objects, responses: *committed}
  /v1/tables/{table}/loads/{load}/folders:
    parameters: *load
    post:
      summary: Checks the folders that a load reads from. An append gets a 409 if they have lost loaded objects
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [folders, objects]
              properties:
                folders: {type: array, items: *string, description: "Their addresses, each with a last slash"}
                objects: {type: array, items: *integer, description: "For every object under them, the first 8 bytes of its address's SHA-256, big-endian"}
                places: {type: array, items: *integer, description: The hashes by which format 10 knew these folders}
                accepts_gone: {type: boolean, description: "The objects that have gone hold up neither this load nor, once it has finished, a later one"}
      responses:
        "200": {description: The load may go on, content: {application/json: {schema: {type: object}}}}
        default: *error
  /v1/tables/{table}/loads/{load}/run:
    parameters: *load
    post:
      summary: Has the servers run the parts of a load, and then finishes it. It is safe to repeat with the same parts
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [command, access, parts]
              properties:
                command: {type: string, description: The client's own name for the load}
                holds_rows: {type: boolean}
                access:
                  type: object
                  properties:
                    endpoint: *string
                    region: *string
                    virtual_hosted: {type: boolean}
                    requester_pays: {type: boolean}
                    keys: &s3_keys {type: object, required: [id, secret], properties: {id: *string, secret: *string, token: *string}}
                parts:
                  type: array
                  items: {type: object, properties: {bytes: *integer, work: {type: string, description: What `baton load` of the same release wrote}}}
      responses:
        "200": {description: It has started, content: {application/json: {schema: {type: object}}}}
        default: *error
  /v1/tables/{table}/loads/{load}/watch:
    parameters: *load
    post:
      summary: Says how far a load on the servers has come, and gives it fresh keys
      requestBody: {content: {application/json: {schema: {type: object, properties: {keys: *s3_keys}}}}}
      responses:
        "200":
          description: Its state. An idle load is open, and no broker is running it
          content:
            application/json:
              schema:
                type: object
                required: [state]
                properties:
                  state: {enum: [idle, running, finished, failed]}
                  progress: {type: number}
                  problem: {type: [string, "null"]}
                  error: *string
                  version: *integer
                  files: *integer
                  rows: *integer
                  filtered: {type: [integer, "null"]}
        default: *error
  /v1/tables/{table}/delete:
    parameters: [*table]
    post:
      summary: Deletes the rows in an interval, those that match a condition, or those that do both
      parameters: *dry_run
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                interval: *string
                where: *string
                forget: {type: array, items: *string, description: The columns that become null in matching rolled-up rows}
                drop_summaries: {type: boolean, description: Rolled-up days may lose the summaries that would keep erased values. It needs forget which may be empty}
      responses: *destroyed
  /v1/tables/{table}/replay:
    parameters: [*table]
    post:
      summary: Replays one batch of the rejected events. Repeat it with the reply's `up_to` until that says `done`
      requestBody:
        content: {application/json: {schema: {type: object, properties: {up_to: *integer, confirm: {type: boolean}}}}}
      responses:
        "200":
          description: What became of the batch's events
          content:
            application/json:
              schema:
                type: object
                required: [done, up_to]
                properties:
                  done: {type: boolean}
                  up_to: *integer
                  version: *integer
                  accepted: *integer
                  rows: *integer
                  deleted: *integer
                  filtered: *integer
                  too_old: *integer
                  note: *string
                  rejected: *integer
                  reason: {type: [string, "null"]}
                  lost: *integer
        default: *error
  /v1/tables/{table}/rejected:
    parameters: [*table]
    delete:
      summary: Deletes the rejected events that are kept
      parameters:
        - {name: dry_run, in: query, schema: {type: boolean, default: false}}
        - {name: before, in: query, description: "From a dry run's reply; events that were rejected since are kept. Without `events` it gets 409 where that is not certain", schema: {type: integer}}
        - {name: events, in: query, description: "From a dry run's reply; no more than these are deleted", schema: {type: integer}}
      responses: *destroyed
  /v1/tables/{table}/rollback:
    parameters: [*table]
    post:
      summary: Undoes a replacement
      parameters: *dry_run
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Version"}}}}
      responses: *destroyed
  /v1/tables/{table}/skip:
    parameters: [*table]
    post:
      summary: Lets a stopped partition go on without what the log has lost
      parameters: &accepted_loss
        - {name: dry_run, in: query, schema: {type: boolean, default: false}}
        - {name: to, in: query, schema: *integer, description: The offset that the dry run gave. Any other is refused with 409}
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [partition]
              properties:
                partition: *integer
                at_most_once:
                  type: boolean
                  description: Passes over the events that may or may not have been counted, instead of reading them again
      responses: *destroyed
  /v1/tables/{table}/set-clock:
    parameters: [*table]
    post:
      summary: States the true time, so that old rows are deleted without waiting for the table's clock to catch up
      parameters: *dry_run
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [now], properties: {now: {type: string, format: date-time}}}
      responses: *destroyed
  /v1/tables/{table}/hold:
    parameters: [*table]
    post:
      summary: Reads the table only up to some offsets, so that after a restore a change can be repeated there
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [offsets]
              properties:
                offsets: {type: [array, "null"], items: *integer, description: One for each partition. Null ends the hold}
                repeat: {type: [string, "null"], description: "That of an `automatic` line. It is made only if the table has reached this hold, so send it again while the reply's `repeated` is false"}
      responses: *committed
  /v1/tables/{table}/give-up:
    parameters: [*table]
    post:
      summary: Lets a partition's handoffs go on without the files of its tail that have no good copy left
      parameters: *accepted_loss
      requestBody:
        content: {application/json: {schema: {type: object, required: [partition], properties: {partition: *integer}}}}
      responses: *destroyed
  /v1/users:
    get:
      summary: The users and their rights
      responses:
        "200":
          description: The users
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  properties:
                    name: *string
                    grants: {type: array, items: {$ref: "#/components/schemas/Grant"}}
                    limits: {type: object, properties: {queries: {type: [integer, "null"]}, cores: {type: [number, "null"]}, total_queries: {type: [integer, "null"]}, total_cores: {type: [number, "null"]}}}
                    trust: {type: [object, "null"], properties: {issuer: *string, audience: *string, url: {type: [string, "null"]}, keys: *integer}}
        default: *error
    post:
      summary: Adds a user
      requestBody: {content: {application/json: {schema: {type: object, required: [name], properties: {name: *string}}}}}
      responses: &token
        "200":
          description: The token, which cannot be shown again
          content: {application/json: {schema: {type: object, properties: {token: *string, version: *integer}}}}
        default: *error
  /v1/users/{user}:
    parameters: &user [{name: user, in: path, required: true, schema: *string}]
    delete: {summary: Removes a user, responses: *committed}
  /v1/users/{user}/token:
    parameters: *user
    post: {summary: Replaces a user's token, responses: *token}
  /v1/users/{user}/grants:
    parameters: *user
    post:
      summary: Sets a user's rights on a table; an empty list leaves it with none there
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Grant"}}}}
      responses: *committed
  /v1/users/{user}/limits:
    parameters: *user
    post:
      summary: Sets what a user may take of the whole cluster; a limit that is left out is removed
      requestBody: {content: {application/json: {schema: {type: object, properties: {queries: *integer, cores: {type: number}, total_queries: *integer, total_cores: {type: number}}}}}}
      responses: *committed
  /v1/users/{user}/trust:
    parameters: *user
    post:
      summary: Lets an issuer's signed tokens act as the user; jwks is a JSON Web Key Set, or its URL
      requestBody: {content: {application/json: {schema: {type: object, required: [issuer, audience, jwks], properties: {issuer: *string, audience: *string, jwks: {type: [object, string], properties: {keys: {type: array, items: {type: object, additionalProperties: {}}}}}}}}}}
      responses: *committed
    delete:
      summary: Ends the user's signed tokens
      responses: *committed

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
    basic: {type: http, scheme: basic}
  responses:
    Committed:
      description: The change is in this version of the catalog
      content: {application/json: {schema: {$ref: "#/components/schemas/Version"}}}
    Destroyed:
      description: The version that has the change or, for a dry run, what would be lost
      content:
        application/json:
          schema:
            type: object
            properties: {version: *integer, rows: {type: [integer, "null"]}, rolled_up_rows: {type: [integer, "null"]}, interval: *string, from: *integer, to: *integer, reason: *string,
                         still_counted_in: {type: [string, "null"]}, dropped_summaries: {type: array, items: *string}, events: *integer,
                         before: *integer, views: {type: array, items: *string}, dropped_columns: {type: array, items: *string}, widened_columns: {type: array, items: *string},
                         dropped_kept_forms: {type: array, items: *string}}
    Error:
      description: api.md lists the codes and their statuses
      content:
        application/json:
          schema:
            type: object
            required: [code, message]
            properties: {code: *string, message: *string, missing: {$ref: "#/components/schemas/Missing"}}
  schemas:
    Version: {type: object, required: [version], properties: {version: *integer}}
    Offsets: {type: object, required: [cut, sealed, saved], properties: {cut: *integer, sealed: *integer, saved: *integer}}
    Missing:
      type: array
      items: {type: object, properties: {from: *string, to: *string, reason: *string, table: *string}}
    Columns:
      type: array
      items:
        type: object
        required: [name, type]
        properties: {name: *string, type: {enum: [timestamp, string, long, double, boolean]}}
    Answer:
      type: object
      required: [columns, rows, exact, complete, missing, stale, as_of, stats, query_id]
      properties:
        columns: {$ref: "#/components/schemas/Columns"}
        rows: {type: array, items: {type: array, items: {}}}
        complete: &boolean {type: boolean}
        rolled_up:
          description: The time that was read at a table's keep.grain, if any was
          type: array
          items: {type: object, properties: {table: {type: string}, from: {type: string}, to: {type: string}, grain: {type: string}}}
        exact: {type: boolean, description: "If it is false, the answer has confidence, bounds and estimate"}
        not_estimated: {type: string, description: Why the answer is exact although an estimate was allowed and may have been cheaper}
        confidence: {type: number}
        bounds:
          description: "In the shape of rows, with [low, high] for each estimated cell and null for the others"
          type: array
          items: {type: array, items: &ends {type: [array, "null"], items: {type: [integer, number]}}}
        estimate:
          type: object
          required: [row_budget, samples, unseen, certain_rows]
          properties:
            row_budget: *integer
            samples:
              type: array
              items:
                type: object
                required: [method, level]
                properties:
                  method: {enum: [rows, values]}
                  level: *integer
                  column: *string
                  intervals: {description: The time that was sampled if summaries answered the rest, type: array, items: {type: object, properties: {from: *string, to: *string}}}
                  weights: {type: array, items: {type: object, properties: {column: *string, scale_log2: *integer}}}
            unseen: {description: The bounds for any group that the samples missed, type: [array, "null"], items: *ends}
            certain_rows: {description: So many of a top-N's first rows are in the true one, type: [integer, "null"]}
        missing: {$ref: "#/components/schemas/Missing"}
        stale:
          type: array
          items:
            type: object
            required: [table, fresh_to, lag_ms, reason]
            properties: {table: *string, fresh_to: *string, lag_ms: {type: [integer, "null"]}, reason: *string}
        as_of:
          type: object
          required: [version, now, offsets]
          properties:
            version: *integer
            now: *string
            expired_before: {type: object, additionalProperties: *string}
            offsets: {type: object, additionalProperties: {type: object, additionalProperties: *integer}}
        stats:
          description: All are null if a row filter applied
          type: object
          properties: {rows_read: &statistic {type: [integer, "null"]}, pieces: *statistic, nodes: *statistic, received_bytes: *statistic, cpu_us: *statistic, partitioned_bytes: *statistic}
        query_id: *string
    Source:
      type: object
      properties:
        kafka: *string
        topic: *string
        topics: {type: array, items: *string}
        partitions: *integer
        start: {type: string, default: earliest}
        credentials: {type: object, additionalProperties: *string}
        time_field: *string
        format: {enum: [json, avro, protobuf], default: json}
        registry: *string
        schema: *string
        imports: {type: object, additionalProperties: *string}
        message: *string
        explode: *string
        key_value_lists: {type: array, items: *string}
        stray_schemas: {type: array, items: {type: integer}}
        key_format: {type: string, enum: [text, json, integer, avro_fields, like_values]}
        tombstones: {type: string, enum: [checked, unchecked, ignored]}
        where: *string
    Table:
      type: object
      required: [name, columns]
      properties:
        name: *string
        columns:
          type: array
          items:
            type: object
            required: [name, type]
            properties: {name: *string, type: *string, from: *string, format: *string, as: *string, was: *string, stored: {type: boolean, default: true}}
        source: {$ref: "#/components/schemas/Source"}
        chunk: {type: string, default: 10m}
        replicas: {type: integer, default: 2}
        retention: *string
        keep: {type: object, properties: {local: *string, raw: *string, sample: {type: integer, default: 512}, tuned: {type: boolean, default: false}}}
        tenant: *string
        sort_by: &strings {type: array, items: *string}
        indexes: *strings
        summaries:
          type: array
          items: {type: object, properties: {by: *strings, aggregates: *strings, sort_by: *strings, columns: *strings, where: *string}}
        samples:
          type: object
          properties:
            weights: {type: array, items: {type: object, properties: {column: *string, scale: {type: [integer, number]}}}}
            orders: {type: array, items: {type: object, properties: {sort_by: *strings, indexes: *strings}}}
            distinct: *strings
        rewrite: *string
        tuning: {enum: [auto, "off"], default: auto}
    Grant:
      type: object
      required: [table, rights]
      properties:
        table: *string
        rights: {type: array, items: {enum: [read, write, admin]}}
        where: &optional {type: [string, "null"]}
        inherit: {type: boolean, description: "With no rights: lets the grant on * hold for the table again"}
    Status:
      type: object
      required: [version, settled, nodes, tables, jobs]
      properties:
        version: *integer
        settled: *boolean
        leader: *optional
        epoch: *integer
        format: *integer
        upgrading: *boolean
        time_zone_rules: *string
        problems: {type: array, items: *string}
        nodes:
          type: array
          items:
            type: object
            properties:
              name: *string
              role: {enum: [log, ingester, server, coordinator, broker]}
              state: {enum: [up, catching_up, away, lost, draining, drained]}
              address: *string
              zone: *string
              release: *optional
              restarted: *optional
              segments: *integer
              bytes: *integer
              problem: *optional
        tables:
          type: array
          items:
            type: object
            properties:
              name: *string
              segments: *integer
              rows: *integer
              bytes: *integer
              local_bytes: *integer
              deep_bytes: *integer
              cold_before: *optional
              lag: {type: [integer, "null"]}
              rejected: *integer
              replayable: *integer
              last_rejected: *optional
              rejecting: {type: boolean}
              filtered: *integer
              too_old: *integer
              duplicates: *integer
              unread_fields: {type: object, additionalProperties: *integer, description: How often each field that no column takes has come}
              expired_before: *optional
              deleted_before: *optional
              closed_before: *optional
              rolled_up_before: *optional
              sampled: {type: array, items: {type: object, properties: {interval: *string, one_in: *integer}}}
              under_replicated: *integer
              jobs_due: *integer
              loads: *integer
              problem: *optional
              partitions:
                type: array
                items:
                  type: object
                  properties:
                    partition: *integer
                    topic: *optional
                    topic_partition: {type: [integer, "null"]}
                    state: {enum: [starting, reading, slowed, stopped]}
                    reason: *optional
                    lag: {type: [integer, "null"]}
                    leader: *optional
                    follower: *optional
                    unverified_at: *optional
                    offsets: {$ref: "#/components/schemas/Offsets"}
              masks:
                type: array
                items:
                  type: object
                  properties: {version: *integer, at: *string, interval: *string, cause: {enum: [replace, delete, expire]}, restorable: *boolean}
        jobs:
          type: array
          items:
            type: object
            properties:
              {table: *optional, kind: *string, interval: *string, node: *string, rows: *integer, started: *string, ended: *optional, error: *optional}
