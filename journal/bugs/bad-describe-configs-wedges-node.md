# A malformed DescribeConfigs left its node answering nobody

Status: fixed.

**Found by** an independent tester of the bounds on requests. Its write-up was lost, so the bug was found again from its name, and shown on real processes.

**How it showed.** Without security, four truncated DescribeConfigs of over 512 bytes were never answered, and neither was any later one. After 2,018 connections had sent eight each, the node read nothing more, while the status was healthy. A tenant could do this only to its own token.

**Cause.** Such a request waits for one of four turns, and was then parsed inside `thenRunAsync`. That future kept the exception to itself, and only an answer gives a request's turn and memory back. A ListOffsets that searches by time began in the same way.

**Fix.** Both now begin through `KafkaRequest.after`, which closes the connection if the wait or the work fails. As a backstop for any such mistake, a request other than an append that still holds its memory after five minutes loses its connection, and gives everything back.

The new test then showed that a gateway passed a malformed DescribeConfigs on unread, took the node's hang-up for a failure, and tried again for 20 s while the request kept its turn. A gateway now parses DescribeConfigs and DescribeCluster first.

**Cost.** A timer for each request other than an append. Its cost was not measured. A gateway parses two more kinds of request.

**Tests.** `UnansweredRequestsTest` has one for the fix and one for the backstop, and both fail without them. `MalformedRequestsIT` truncates every kind of request, at a node and at a gateway, and one of its tests fails without the gateway's check. On real processes the node now serves after 4,000 such connections.
