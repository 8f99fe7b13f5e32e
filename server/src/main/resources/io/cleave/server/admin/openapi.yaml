openapi: 3.1.0
info:
  title: Cleave admin API
  version: 0.2.0
  description: |
    Every coordinator serves this API, and passes a call on to the lease holder if it isn't that itself.
    A change is answered only once it is committed. After a 503 a change may or may not have been made, and
    repeating it is safe: give a start a `key`. Send what GET /v1/basis answers as the header `Cleave-Basis` with a change and
    with each repeat, and no copy of it can undo a later change; one that would is refused with 409 and the code `overtaken`.
    Without the header, a change that could undo an earlier order is answered with 303 and made only once the caller follows
    that redirect. curl gets 428 instead. Both have the code `needs_basis`, and quote the header to send.
    Reads of the table are answered only once the store has confirmed the lease holder. The header `Cleave-Caller` names the caller in the table's history.
    A secure cluster speaks HTTPS and records the token's name instead. Everything but /livez then needs a token:
    a viewer's for GET, an operator's for POST. The answer is 401 without one, and 403 with too weak a one.
security: [{}, {token: []}]
servers:
  - url: http://127.0.0.1:9640
paths:
  /livez:
    get:
      summary: Whether this process is alive, or should be restarted
      responses:
        "200": {description: It is alive.}
        default: {$ref: "#/components/responses/Error"}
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
  /v1/obstacles-to-restart:
    get:
      summary: Why no further process should be stopped just now
      responses:
        "200":
          description: In plain words, and empty if there is no reason.
          content: {application/json: {schema: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      summary: The cluster's health in plain words, and its nodes
      responses:
        "200":
          description: As the lease holder sees it.
          content: {application/json: {schema: {$ref: "#/components/schemas/StatusView"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/basis:
    get:
      summary: What a change that is made now is based on
      parameters:
        - {name: node, in: query, description: "For accept-loss, the node. It must be running.", schema: {type: integer}}
      responses:
        "200":
          description: The value for the header `Cleave-Basis`.
          content: {application/json: {schema: {$ref: "#/components/schemas/BasisView"}}}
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
  /v1/latency:
    get:
      summary: Append latency of the cluster and its 16 busiest partitions, once a second for the last ten minutes of this lease holder's term
      description: Owners measure it, from an append's arrival to its acknowledgement. It leaves out the network, and waiting in the client.
      parameters:
        - {name: after_ms, in: query, description: Only samples after this wall-clock time., schema: {type: integer}}
      responses:
        "200":
          description: Oldest first.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/LatencySample"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/latency/recent:
    get:
      summary: Append latency over the last five seconds, of the cluster, each node and the busiest partitions
      parameters:
        - {name: busiest, in: query, description: How many partitions., schema: {type: integer, default: 100}}
      responses:
        "200":
          description: Idle nodes and partitions are left out, and the busiest come first.
          content: {application/json: {schema: {$ref: "#/components/schemas/RecentLatency"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/waits:
    get:
      summary: Where appends have waited in about the last second, and which machines are the cause
      responses:
        "200":
          description: Nodes that only suffer from another's slowness are no culprits.
          content: {application/json: {schema: {$ref: "#/components/schemas/ClusterWaits"}}}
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
      summary: Replace the policy, but for its pins. An empty object turns it off
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/PolicyOrder"}}}
      responses:
        "200":
          description: As it now stands.
          content: {application/json: {schema: {$ref: "#/components/schemas/PolicyView"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/partitions/{id}/pin:
    post:
      summary: Keep the policy and the rebalancer from changing a partition's range
      parameters: [{$ref: "#/components/parameters/Id"}]
      responses:
        "200":
          description: The policy as it now stands.
          content: {application/json: {schema: {$ref: "#/components/schemas/PolicyView"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/partitions/{id}/unpin:
    post:
      summary: Let them change it again
      parameters: [{$ref: "#/components/parameters/Id"}]
      responses:
        "200":
          description: The policy as it now stands.
          content: {application/json: {schema: {$ref: "#/components/schemas/PolicyView"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/format:
    get:
      summary: The format level that the cluster writes, and who can read which
      responses:
        "200":
          description: As the lease holder sees it.
          content: {application/json: {schema: {$ref: "#/components/schemas/FormatView"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Raise the format level, for good. It is refused with 409 while any node or coordinator can't read it
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/FormatOrder"}}}
      responses:
        "200":
          description: As it now stands.
          content: {application/json: {schema: {$ref: "#/components/schemas/FormatView"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/retention:
    get:
      summary: How long records are kept
      responses:
        "200":
          description: As the table has it.
          content: {application/json: {schema: {$ref: "#/components/schemas/RetentionView"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Change the retention. Unless it is confirmed, a change that deletes records gets 409, which says what would go
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RetentionOrder"}}}
      responses:
        "200":
          description: As it now stands, or as a dry run would leave it.
          content: {application/json: {schema: {$ref: "#/components/schemas/RetentionView"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/families:
    get:
      summary: The declared families of topics
      responses:
        "200":
          description: By prefix.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/FamilyView"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Declare a family unlisted, which needs format level 2, or give it a feed, which needs level 4
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/FamilyView"}}}
      responses:
        "200":
          description: All families, as they now stand.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/FamilyView"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/families/remove:
    post:
      summary: Remove a family's declaration, so that its topics are listed again
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/FamilyRemoval"}}}
      responses:
        "200":
          description: The other families.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/FamilyView"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens:
    get:
      summary: The valid tokens, without their secrets
      responses:
        "200":
          description: By name. Those in the lease holder's tokens file are included.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/TokenView"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Add a token, for every server
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/TokenOrder"}}}
      responses:
        "200":
          description: It is committed, and every live node has it, except those in nodes_behind.
          content: {application/json: {schema: {$ref: "#/components/schemas/TokenChangeView"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens/{id}/limit:
    parameters:
      - {name: id, in: path, required: true, description: The token's name., schema: {type: string}}
    post:
      summary: Change a client token's scope or quota. A new scope closes its connections, and clients then connect again
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/TokenLimits"}}}
      responses:
        "200":
          description: It is committed, and every live node has it, except those in nodes_behind.
          content: {application/json: {schema: {$ref: "#/components/schemas/TokenChangeView"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens/{id}/revoke:
    parameters:
      - {name: id, in: path, required: true, description: The token's name., schema: {type: string}}
    post:
      summary: Revoke a token for good, and close its connections
      responses:
        "200":
          description: It is committed, and every live node has it, except those in nodes_behind.
          content: {application/json: {schema: {$ref: "#/components/schemas/TokenChangeView"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/holders:
    get:
      summary: The partitions that hold a topic's own partitions. It is 404 if there is no such topic
      parameters:
        - {name: topic, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: Each once.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/PartitionView"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/locate:
    get:
      summary: Where a topic's name falls on the ring
      parameters:
        - name: topic
          in: query
          required: true
          description: A name such as "orders" for a topic's partition 0, or "orders partition 3" for another.
          schema: {type: string}
      responses:
        "200":
          description: The topic need not exist.
          content: {application/json: {schema: {$ref: "#/components/schemas/LocationView"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/topics:
    get:
      summary: One page of the topics' names
      description: >-
        Repeat the call with each answer's next as the cursor, until next is empty. A topic that exists all the while is
        on exactly one page, whatever splits or fails meanwhile. After a 503, ask again with the same cursor.
      parameters:
        - {name: prefix, in: query, description: Only names that start with this., schema: {type: string}}
        - {name: cursor, in: query, description: Leave it out for the first page., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, default: 10000, minimum: 1, maximum: 10000}}
      responses:
        "200":
          description: A page may have fewer names than the limit, or none, although more pages follow.
          content: {application/json: {schema: {$ref: "#/components/schemas/TopicListView"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/groups:
    get:
      summary: The consumer groups that are furthest behind
      description: >-
        It gives each node's latest measurement and has it start the next, so the first call after a quiet time may
        find every node missing. Ask again a second later.
      parameters:
        - {name: limit, in: query, schema: {type: integer, default: 10, maximum: 100}}
      responses:
        "200":
          description: The figures of the nodes that answered.
          content: {application/json: {schema: {$ref: "#/components/schemas/GroupListView"}}}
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
  /v1/splits/{id}/latency:
    get:
      summary: Append latency in its range before, during and after it
      parameters: [{$ref: "#/components/parameters/Id"}]
      responses:
        "200":
          description: Only the lease holder that watched the split knows it. Another one reports no appends.
          content: {application/json: {schema: {$ref: "#/components/schemas/SplitLatency"}}}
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
  /v1/nodes/{id}/accept-loss:
    post:
      summary: Give up what a node's missing disk held, and let the node join with the disk that it has now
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
    TopicListView:
      type: object
      properties:
        topics: {type: array, items: {type: string}, description: in the order of their hashes}
        next: {type: string, description: "the cursor for the next page, or empty if this is the last"}
    GroupListView:
      type: object
      properties:
        groups: {type: array, items: {$ref: "#/components/schemas/GroupLag"}, description: furthest behind first}
        total: {type: integer, description: the groups of the nodes that answered}
        age_ms: {type: integer, description: how old the oldest node's figures are}
        missing_nodes: {type: array, items: {type: integer}, description: "owners that gave no figures; -1 stands for partitions without an owner"}
    GroupLag:
      type: object
      properties:
        id: {type: string}
        state: {type: string, enum: [EMPTY, PREPARING_REBALANCE, COMPLETING_REBALANCE, STABLE]}
        members: {type: integer}
        lag: {type: integer, description: "the records beyond its committed offsets, or -1 if it has none or some topic's end couldn't be read"}
    NodeView:
      type: object
      properties:
        id: {type: integer}
        machine: {type: string}
        zone: {type: string, description: empty if it has none}
        kafka: {type: string}
        incarnation: {type: string}
        live: {type: boolean}
        writable: {type: boolean}
        draining: {type: boolean}
        silent_ms: {type: integer, description: "since its last heartbeat, or -1 if the lease holder has had none"}
        table_version: {type: integer}
        ring_version: {type: integer, description: "the ring that it last reported using, or 0"}
        version: {type: string, description: "of the release that it ran when it last joined"}
        newest_format_level: {type: integer, description: "the highest format level that it could read when it last joined"}
        refusing_appends: {type: boolean, description: "too few of the disks that its log could use have room"}
        disk: {type: object, properties: {total_bytes: {type: integer}, free_bytes: {type: integer}, record_bytes: {type: integer}, level: {enum: [OK, LOW, FULL]}}}
        partitions: {type: integer}
        topics: {type: integer}
        topic_memory: {$ref: "#/components/schemas/TopicMemoryView"}
        appends_per_second: {type: number}
        load: {$ref: "#/components/schemas/LoadView"}
    LoadView:
      type: object
      properties:
        total: {type: number, description: "how many appends of one empty record a second would cost a node as much"}
        mostly: {type: string, enum: [APPENDS, BYTES_IN, BYTES_OUT, READERS, GROUPS], description: "the part that adds most to the total"}
        appends_per_second: {type: number}
        batches_per_second: {type: number}
        bytes_in_per_second: {type: number}
        bytes_out_per_second: {type: number}
        reads_per_second: {type: number, description: "topics in answers to fetches; one without new records counts as a fraction"}
        group_requests_per_second: {type: number}
    NamedLoadView:
      type: object
      description: Estimated from a sample of the requests.
      properties:
        name: {type: string}
        load: {$ref: "#/components/schemas/LoadView"}
    ClusterLoadView:
      type: object
      properties:
        all: {$ref: "#/components/schemas/LoadView"}
        imbalance: {type: number, description: "the busiest live node's load over the mean, or 0 without any load"}
        heaviest_topics: {type: array, items: {$ref: "#/components/schemas/NamedLoadView"}, description: "and groups; at most five of one node"}
        heaviest_tenants: {type: array, items: {$ref: "#/components/schemas/NamedLoadView"}, description: "by the names of their tokens"}
    TopicMemoryView:
      type: object
      properties:
        used_bytes: {type: integer, description: "about how much of the node's heap its topics take"}
        limit_bytes: {type: integer, description: "where it starts to refuse new topics, or 0 if it hasn't been heard"}
        topic_limit: {type: integer, description: "how many topics of their present average size that limit allows"}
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
        load: {$ref: "#/components/schemas/LoadView"}
        bytes_per_second: {type: number}
        busiest_topic: {type: string, description: "empty if it is idle"}
        busiest_topic_appends_per_second: {type: number}
    FormatOrder:
      type: object
      required: [level]
      properties:
        level: {type: integer}
    FormatView:
      type: object
      properties:
        level: {type: integer, description: "the format level that the cluster writes"}
        readable_by_all: {type: integer, description: "the highest level that it could be raised to now"}
        processes: {type: array, items: {$ref: "#/components/schemas/FormatSupport"}, description: "the oldest first; more than one entry means that versions are mixed"}
    FormatSupport:
      type: object
      properties:
        newest_level: {type: integer}
        nodes: {type: array, items: {type: integer}, description: "including those that are down, unless they are also drained"}
        coordinators: {type: array, items: {type: string}, description: "by peer address, those that aren't nodes as well"}
    PolicyOrder:
      type: object
      properties:
        split_above: {type: integer, description: "a limit on the load's total and on the appends a second; 0 is never"}
        merge_below: {type: integer, description: "the same for two neighbours together; a quarter of the above if absent"}
        window_ms: {type: integer, default: 10000, description: "how long a partition must stay hot"}
        cooldown_ms: {type: integer, default: 300000, description: "how long neighbours must stay cold"}
        at_once: {type: integer, default: 2}
        enabled: {type: boolean, description: "whether slow and full owners are relieved; true if absent and a limit is given"}
    PolicyView:
      type: object
      properties:
        enabled: {type: boolean}
        split_above: {type: integer}
        merge_below: {type: integer}
        window_ms: {type: integer}
        cooldown_ms: {type: integer}
        at_once: {type: integer}
        pinned: {type: array, items: {type: integer}, description: "the partitions that it leaves where they are"}
        reasons: {type: array, items: {type: string}, description: "what it made of the cluster when it last looked"}
        deeds: {type: array, items: {type: object, properties: {at_ms: {type: integer}, what: {type: string}}}}
    ScopeView:
      type: object
      description: Prefixes of names. The empty prefix matches every name, and a list that is left out matches none.
      properties:
        read: {type: array, items: {type: string}, description: "topics to read"}
        write: {type: array, items: {type: string}, description: "topics to append to and create"}
        manage: {type: array, items: {type: string}, description: "topics to delete, truncate and configure"}
        groups: {type: array, items: {type: string}, description: "consumer groups to join, commit to and delete"}
        describe_groups: {type: array, items: {type: string}, description: "consumer groups to look at"}
    QuotaView:
      type: object
      description: For the whole cluster. 0 is no limit. In a request, what is absent stays as it is.
      properties:
        write_bytes_per_second: {type: integer}
        read_bytes_per_second: {type: integer}
        topics: {type: integer, description: "how many may exist under the prefixes that the token writes"}
    TokenOrder:
      type: object
      required: [name]
      properties:
        name: {type: string}
        right: {type: string, enum: [client, viewer, operator], default: client}
        sha256: {type: string, description: "of a long random secret of letters, digits and _ that the caller has made, which makes the request safe to repeat. If it is absent, the server makes the secret"}
        scope: {$ref: "#/components/schemas/ScopeView"}
        quota: {$ref: "#/components/schemas/QuotaView"}
        allow: {type: array, items: {type: string}, description: "identities that may use the token: oauth:VALUE, certificate:SUBJECT or scram:VERIFIER"}
    TokenLimits:
      type: object
      description: A scope replaces the whole old one.
      properties:
        scope: {$ref: "#/components/schemas/ScopeView"}
        quota: {$ref: "#/components/schemas/QuotaView"}
        allow: {type: array, items: {type: string}, description: "identities that may use the token: oauth:VALUE, certificate:SUBJECT or scram:VERIFIER"}
        disallow: {type: array, items: {type: string}, description: "those that no longer may; scram: needs no verifier"}
    TokenView:
      type: object
      properties:
        name: {type: string}
        right: {type: string, enum: [client, viewer, operator]}
        scope: {$ref: "#/components/schemas/ScopeView"}
        quota: {$ref: "#/components/schemas/QuotaView"}
        in_file: {type: boolean, description: "whether the servers' tokens file lists it"}
        revoked: {type: boolean}
        identities: {type: array, items: {type: string}, description: "those that it allows, without SCRAM's verifier"}
    TokenChangeView:
      type: object
      properties:
        token: {$ref: "#/components/schemas/TokenView"}
        secret: {type: string, description: "empty unless the server has just made it; it is never shown again"}
        nodes_behind: {type: array, items: {type: integer}, description: "live nodes that hadn't confirmed the change after 2 s"}
    FamilyView:
      type: object
      properties:
        prefix: {type: string, description: "the start of its members' names"}
        unlisted: {type: boolean, description: "whether Kafka's request for all topics leaves its members out; it must be true unless there is a feed"}
        feedId: {type: string, description: "the id of its feed, as Kafka's tools print it. That topic's name is the prefix and `_all`, and it was created with `feed=true`"}
        feedPartitions: {type: integer, description: "how many partitions the feed has"}
    FamilyRemoval:
      type: object
      properties:
        prefix: {type: string}
    RetentionOrder:
      type: object
      properties:
        age_ms: {type: integer, description: "how long records are kept; unchanged if absent"}
        max_bytes: {type: integer, description: "how much disk each node may use for records; 0 is no limit; unchanged if absent"}
        confirm: {type: boolean, default: false, description: "accepts that records are deleted"}
        dry_run: {type: boolean, default: false, description: "changes nothing, and says what would be deleted"}
    RetentionView:
      type: object
      properties:
        age_ms: {type: integer}
        max_bytes: {type: integer, description: "0 is no limit"}
        deletes: {type: array, items: {type: string}, description: "for a dry run that would need confirming, what would be deleted"}
    Sample:
      type: object
      properties:
        at_ms: {type: integer}
        bands: {type: array, items: {type: integer}, description: "for 256 equal parts of the ring, the appends a second of the busiest partition there"}
        loads: {type: array, items: {type: integer}, description: "the same for the load's total"}
    LatencySummary:
      type: object
      description: Accurate to an eighth. All of it is 0 if there were no appends.
      properties:
        appends: {type: integer}
        p50_micros: {type: integer}
        p99_micros: {type: integer}
        p999_micros: {type: integer}
        max_micros: {type: integer}
    LatencyEntry:
      type: object
      properties:
        id: {type: integer, description: of a partition or a node}
        latency: {$ref: "#/components/schemas/LatencySummary"}
    LatencySample:
      type: object
      properties:
        at_ms: {type: integer}
        cluster: {$ref: "#/components/schemas/LatencySummary"}
        partitions: {type: array, items: {$ref: "#/components/schemas/LatencyEntry"}}
    RecentLatency:
      type: object
      properties:
        cluster: {$ref: "#/components/schemas/LatencySummary"}
        nodes: {type: array, items: {$ref: "#/components/schemas/LatencyEntry"}}
        partitions: {type: array, items: {$ref: "#/components/schemas/LatencyEntry"}}
    Stages:
      type: object
      description: Means, each of which is 0 if it wasn't measured.
      properties:
        relay_micros: {type: integer, description: "on the node as a relay, until a request leaves for its owner"}
        queue_micros: {type: integer, description: "from an append's arrival at its owner until its log entry is cut"}
        log_write_micros: {type: integer, description: from then until the entry is durable}
        sync_micros: {type: integer, description: "of the node's own disk"}
        stall_micros: {type: integer, description: "how long any work waits for the node's thread to be run"}
    Culprit:
      type: object
      properties:
        machine: {type: string}
        nodes: {type: array, items: {type: integer}}
        whole_machine: {type: boolean, description: whether at least half of its nodes are slow}
        cause: {enum: [CPU, DISK, NETWORK, SILENCE]}
        wait_micros: {type: integer, description: "the worst of those nodes' times, by the measure that shows the cause"}
        usual_micros: {type: integer, description: "the median node's, by that measure"}
        for_ms: {type: integer}
    NodeWaits:
      type: object
      properties:
        id: {type: integer}
        machine: {type: string}
        stages: {$ref: "#/components/schemas/Stages"}
        seen_micros: {type: integer, description: "how much longer others wait for it than for the quickest node that they use; 0 if nobody uses it"}
    ClusterWaits:
      type: object
      properties:
        usual: {$ref: "#/components/schemas/Stages"}
        culprits: {type: array, items: {$ref: "#/components/schemas/Culprit"}, description: the worst first}
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeWaits"}}
    SplitLatency:
      type: object
      properties:
        before: {$ref: "#/components/schemas/LatencySummary"}
        during: {$ref: "#/components/schemas/LatencySummary"}
        after: {$ref: "#/components/schemas/LatencySummary"}
        complete: {type: boolean, description: whether the ten seconds after its end are over}
    CopyReport:
      type: object
      properties:
        ledgers: {type: integer}
        short_ledgers: {type: integer}
        short_entries: {type: integer}
        fewest_copies: {type: integer}
        unspread_ledgers: {type: integer, description: "ledgers that have all their copies, but in too few zones"}
        longest_unscrubbed_ms: {type: integer, description: "the longest that any copy has gone without being read back"}
        awaited_disks: {type: array, items: {type: integer}, description: "nodes whose replaced disks may hold the last copies of some records"}
        awaited: {type: array, items: {type: integer}, description: "nodes that are down and hold a copy of a short ledger"}
        draining: {type: object, additionalProperties: {type: integer}, description: "by draining node, the ledgers that still count on it"}
        storage_problems: {type: array, items: {type: string}, description: "with log.engine=bookkeeper, what is wrong with the BookKeeper cluster"}
    SplitOrder:
      type: object
      required: [partition]
      properties:
        partition: {type: string, description: "an id, or `busiest`"}
        ways: {type: integer, description: "how many children; 2 if absent"}
        by: {type: string, description: "`load`, the default, or `topics`"}
        at: {type: array, items: {type: string}, description: "hashes that each start a child, in place of `ways` and `by`"}
        isolate: {type: string, description: "a topic, or one of its partitions as in 'orders partition 3', to give a routing partition of its own, in place of `ways` and `by`"}
        with: {type: integer, description: "for a merge, the neighbour"}
        to: {type: array, items: {type: integer}, description: "destination nodes for the moving children, in hash order. With `at`, it may also name the owner, for the child that is to stay. A merge is refused unless this is empty or its neighbour's owner"}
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
        heaviest_topics: {type: array, items: {$ref: "#/components/schemas/NamedLoadView"}, description: "the parent's heaviest topics and groups; only in the answer to a start"}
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
        load: {$ref: "#/components/schemas/LoadView"}
    BasisView:
      type: object
      properties:
        basis: {type: string, description: "add '; repeated' to it once an attempt has gone unanswered, and a `conflict` or `unknown` then holds for that attempt too"}
    StatusView:
      type: object
      properties:
        cluster_id: {type: string}
        serving: {type: boolean, description: "whether every partition is settled with a live owner, or is being handed over between live nodes, and every owner can take appends"}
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
        load: {$ref: "#/components/schemas/ClusterLoadView"}
        open_splits: {type: integer}
        may_be_old: {type: boolean, description: "whether the store has failed to confirm that this is still the lease holder"}
        format: {$ref: "#/components/schemas/FormatView"}
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeView"}}
