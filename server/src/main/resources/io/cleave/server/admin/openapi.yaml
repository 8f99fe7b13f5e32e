openapi: 3.1.0
info:
  title: Cleave admin API
  version: 0.1.0
  description: |
    Every coordinator serves this API, and passes a call on to the lease holder if it isn't that itself.
    A change is answered only once it is committed. After a 503 a change may or may not have been made, and
    repeating it is safe: give a start a `key`. The header `Cleave-Caller` names the caller in the table's history.
    A secure cluster speaks HTTPS and records the token's name instead. Everything but /livez then needs a token:
    a viewer's for GET, an operator's for POST. The answer is 401 without one, and 403 with too weak a one.
security: [{}, {token: []}]
servers:
  - url: http://127.0.0.1:9640
paths:
  /livez:
    get:
      summary: Whether this process answers
      responses:
        "200": {description: It does.}
  /readyz:
    get:
      summary: Whether there is a lease holder, and every partition is being served
      responses:
        "200": {description: Both hold.}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      summary: Prometheus metrics. Scrape every coordinator; only the lease holder describes the cluster
      responses:
        "200": {description: The text format.}
  /v1/openapi.yaml:
    get:
      summary: This description
      responses:
        "200": {description: YAML.}
  /v1/status:
    get:
      summary: The cluster's health in plain words, and its nodes
      responses:
        "200":
          description: As the lease holder sees it.
          content: {application/json: {schema: {$ref: "#/components/schemas/StatusView"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/partitions:
    get:
      summary: The partitions and their load
      parameters:
        - {name: first, in: query, description: Only those that reach this hash or beyond., schema: {type: string}}
        - {name: last, in: query, description: Only those that start at this hash or before., schema: {type: string}}
        - {name: busiest, in: query, description: "Only so many, the busiest first.", schema: {type: integer}}
      responses:
        "200":
          description: In hash order.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/PartitionView"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/heat:
    get:
      summary: Load over the ring, once a second for the last ten minutes of this lease holder's term
      parameters:
        - {name: after_ms, in: query, description: Only samples after this wall-clock time., schema: {type: integer}}
      responses:
        "200":
          description: Oldest first.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Sample"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/copies:
    get:
      summary: How well the logs are replicated, and what draining nodes still store
      responses:
        "200":
          description: Counted afresh from the store.
          content: {application/json: {schema: {$ref: "#/components/schemas/CopyReport"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/policy:
    get:
      summary: The policy that splits and merges by itself, and why it does or doesn't act
      responses:
        "200":
          description: As the lease holder sees it.
          content: {application/json: {schema: {$ref: "#/components/schemas/PolicyView"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Replace the policy. An empty object turns it off
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/PolicyOrder"}}}
      responses:
        "200":
          description: As it now stands.
          content: {application/json: {schema: {$ref: "#/components/schemas/PolicyView"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/locate:
    get:
      summary: Where a topic's name falls on the ring
      parameters:
        - {name: topic, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: The topic need not exist.
          content: {application/json: {schema: {$ref: "#/components/schemas/LocationView"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/history:
    get:
      summary: The newest writes to the table
      parameters:
        - {name: limit, in: query, schema: {type: integer, default: 50, maximum: 1000}}
        - {name: all, in: query, description: Also records of progress and adoptions., schema: {type: boolean}}
      responses:
        "200":
          description: Oldest first.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/CommitView"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/splits:
    get:
      summary: The open splits, moves and merges, and the last few that ended
      responses:
        "200":
          description: Oldest first.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/SplitView"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Start a split, or plan one
      requestBody: {$ref: "#/components/requestBodies/Order"}
      responses:
        "200": {$ref: "#/components/responses/Split"}
        default: {$ref: "#/components/responses/Error"}
  /v1/moves:
    post:
      summary: Start moving a whole partition
      requestBody: {$ref: "#/components/requestBodies/Order"}
      responses:
        "200": {$ref: "#/components/responses/Split"}
        default: {$ref: "#/components/responses/Error"}
  /v1/merges:
    post:
      summary: Start moving a partition to its neighbour's node, to be joined to it
      requestBody: {$ref: "#/components/requestBodies/Order"}
      responses:
        "200": {$ref: "#/components/responses/Split"}
        default: {$ref: "#/components/responses/Error"}
  /v1/splits/{id}:
    get:
      summary: One split, move or merge
      parameters: [{$ref: "#/components/parameters/Id"}]
      responses:
        "200": {$ref: "#/components/responses/Split"}
        default: {$ref: "#/components/responses/Error"}
  /v1/splits/{id}/abort:
    post:
      summary: Abort it. Refused with 409 from cutover on
      parameters: [{$ref: "#/components/parameters/Id"}]
      responses:
        "200": {$ref: "#/components/responses/Split"}
        default: {$ref: "#/components/responses/Error"}
  /v1/splits/{id}/hold:
    post:
      summary: Keep it from cutover
      parameters: [{$ref: "#/components/parameters/Id"}]
      responses:
        "200": {$ref: "#/components/responses/Split"}
        default: {$ref: "#/components/responses/Error"}
  /v1/splits/{id}/release:
    post:
      summary: Let it go on to cutover
      parameters: [{$ref: "#/components/parameters/Id"}]
      responses:
        "200": {$ref: "#/components/responses/Split"}
        default: {$ref: "#/components/responses/Error"}
  /v1/splits/{id}/pace:
    post:
      summary: Change how fast it copies
      parameters: [{$ref: "#/components/parameters/Id"}]
      requestBody: {$ref: "#/components/requestBodies/Pace"}
      responses:
        "200": {$ref: "#/components/responses/Split"}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{id}/drain:
    post:
      summary: Hand a node's partitions to the others. Refused with 409 below three machines
      parameters: [{$ref: "#/components/parameters/Id"}]
      responses:
        "200": {$ref: "#/components/responses/Node"}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{id}/undrain:
    post:
      summary: Let a node have partitions again
      parameters: [{$ref: "#/components/parameters/Id"}]
      responses:
        "200": {$ref: "#/components/responses/Node"}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    Id: {name: id, in: path, required: true, schema: {type: integer}}
  requestBodies:
    Order:
      required: true
      content: {application/json: {schema: {$ref: "#/components/schemas/SplitOrder"}}}
    Pace:
      required: true
      content: {application/json: {schema: {$ref: "#/components/schemas/PaceOrder"}}}
  responses:
    Split:
      description: The split as it now stands, or as a dry run would open it.
      content: {application/json: {schema: {$ref: "#/components/schemas/SplitView"}}}
    Node:
      description: The node as it now stands.
      content: {application/json: {schema: {$ref: "#/components/schemas/NodeView"}}}
    Error:
      description: 400 can never work, 404 names nothing, 409 can't work as things stand, and 503 may work shortly.
      content: {application/json: {schema: {$ref: "#/components/schemas/ErrorView"}}}
  schemas:
    CommitView:
      type: object
      properties:
        version: {type: integer}
        ring_version: {type: integer}
        fence: {type: integer}
        at_ms: {type: integer}
        who: {type: string}
        why: {type: string}
        changes: {type: integer}
    ErrorView:
      type: object
      properties:
        code: {type: string}
        message: {type: string}
    LocationView:
      type: object
      properties:
        topic: {type: string}
        hash: {type: string}
        ring_version: {type: integer}
        partition: {$ref: "#/components/schemas/PartitionView"}
        kafka: {type: string}
    NodeView:
      type: object
      properties:
        id: {type: integer}
        machine: {type: string}
        kafka: {type: string}
        incarnation: {type: string}
        live: {type: boolean}
        writable: {type: boolean}
        draining: {type: boolean}
        silent_ms: {type: integer, description: "since its last heartbeat, or -1 if the lease holder has had none"}
        table_version: {type: integer}
        ring_version: {type: integer, description: "the ring that it last reported using, or 0"}
        partitions: {type: integer}
        topics: {type: integer}
        appends_per_second: {type: number}
    PaceOrder:
      type: object
      properties:
        topics_per_second: {type: integer}
    PartitionView:
      type: object
      properties:
        id: {type: integer}
        first: {type: string, description: "its first hash, as 16 hex digits"}
        last: {type: string}
        owner: {type: integer, description: "a node's id, or -1"}
        epoch: {type: integer}
        state: {type: string, enum: [SERVING, SPLITTING, HANDING_OVER, RECOVERING, OFFLINE]}
        topics: {type: integer}
        appends_per_second: {type: number}
        bytes_per_second: {type: number}
        busiest_topic: {type: string, description: "empty if it is idle"}
        busiest_topic_appends_per_second: {type: number}
    PolicyOrder:
      type: object
      properties:
        split_above: {type: integer, description: "appends a second; 0 is never"}
        merge_below: {type: integer, description: "the same for two neighbours together; a quarter of the above if absent"}
        window_ms: {type: integer, default: 10000, description: "how long a partition must stay hot"}
        cooldown_ms: {type: integer, default: 300000, description: "how long neighbours must stay cold"}
        at_once: {type: integer, default: 2}
    PolicyView:
      type: object
      properties:
        enabled: {type: boolean}
        split_above: {type: integer}
        merge_below: {type: integer}
        window_ms: {type: integer}
        cooldown_ms: {type: integer}
        at_once: {type: integer}
        reasons: {type: array, items: {type: string}, description: "what it made of the cluster when it last looked"}
        deeds: {type: array, items: {type: object, properties: {at_ms: {type: integer}, what: {type: string}}}}
    Sample:
      type: object
      properties:
        at_ms: {type: integer}
        bands: {type: array, items: {type: integer}, description: "for 256 equal parts of the ring, the appends a second of the busiest partition there"}
    CopyReport:
      type: object
      properties:
        ledgers: {type: integer}
        short_ledgers: {type: integer}
        short_entries: {type: integer}
        fewest_copies: {type: integer}
        longest_unscrubbed_ms: {type: integer, description: "the longest that any copy has gone without being read back"}
        awaited: {type: array, items: {type: integer}, description: "nodes that are down and hold a copy of a short ledger"}
        draining: {type: object, additionalProperties: {type: integer}, description: "by draining node, the ledgers that still count on it"}
    SplitOrder:
      type: object
      required: [partition]
      properties:
        partition: {type: string, description: "an id, or `busiest`"}
        ways: {type: integer, description: "how many children; 2 if absent"}
        by: {type: string, description: "`load`, the default, or `topics`"}
        at: {type: array, items: {type: string}, description: "hashes that each start a child, in place of `ways` and `by`"}
        isolate: {type: string, description: "a topic to give a partition of its own, in place of `ways` and `by`"}
        with: {type: integer, description: "for a merge, the neighbour"}
        to: {type: array, items: {type: integer}, description: "destination nodes for the moving children, in hash order"}
        topics_per_second: {type: integer, description: "the pace of the copy; 0 is unlimited"}
        hold: {type: boolean, description: "whether to wait before cutover until released"}
        key: {type: string, description: "makes a repeated request start nothing new"}
        dry_run: {type: boolean}
    SplitView:
      type: object
      properties:
        id: {type: integer}
        kind: {type: string, enum: [SPLIT, MOVE, MERGE, REBALANCE]}
        phase: {type: string, enum: [INTENT, CUTOVER, DONE, ABORTED]}
        parent: {type: integer}
        source: {type: integer}
        children: {type: array, items: {$ref: "#/components/schemas/ChildView"}}
        progress: {type: number, description: "the share of the moving topics that have been copied, from 0 to 1"}
        topics_per_second: {type: integer}
        held: {type: boolean}
        requested_by: {type: string}
        key: {type: string}
        stalled_ms: {type: integer}
        intent_at_ms: {type: integer, description: "wall-clock time, like the next two, which are 0 until reached"}
        cutover_at_ms: {type: integer}
        ended_at_ms: {type: integer}
        pause_micros: {type: integer, description: "the longest that a child's appends were held during the hand-over"}
        ending: {type: string}
        notes: {type: array, items: {type: string}, description: "what the planner wants the operator to know; only in the answer to a start"}
    ChildView:
      type: object
      properties:
        partition: {type: integer}
        first: {type: string}
        last: {type: string}
        moves: {type: boolean}
        node: {type: integer}
        topics: {type: integer}
        copied: {type: integer}
        appends_per_second: {type: number}
    StatusView:
      type: object
      properties:
        cluster_id: {type: string}
        serving: {type: boolean, description: "whether every partition is settled with a live owner, or is being handed over between live nodes"}
        healthy: {type: boolean, description: "whether it is serving, and there are no problems"}
        problems: {type: array, items: {type: string}, description: "in plain words, what is wrong and what is being waited for"}
        lease_holder: {type: string}
        lease_holder_admin: {type: string}
        fence: {type: integer}
        table_version: {type: integer}
        ring_version: {type: integer}
        partitions: {type: integer}
        topics: {type: integer}
        appends_per_second: {type: number}
        open_splits: {type: integer}
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeView"}}
