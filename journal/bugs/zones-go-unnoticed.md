# The status missed a zone with the store's quorum, and a node without a zone

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** Two store members in a zone without nodes, or one of three nodes without `node.zone`, left the status healthy.

**Cause.** `ZoneDiagnosis` looked only at the nodes' zones, and only once there were three.

**Fix.** It checks the store's members by their own zones, and reports a node without a zone as soon as any node has one.

**Tests.** `ZoneDiagnosisTest`.
