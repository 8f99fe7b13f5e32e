/**
 * Consumer groups, in Kafka's classic protocol and in its consumer protocol. A {@link io.cleave.core.group.Group} is what is stored, and a {@link
 * io.cleave.core.group.GroupCoordinator} decides each {@link io.cleave.core.group.GroupRequest} about it. Nothing here
 * knows of logs or of who owns a group: the node stores the changes, and holds back the answers until they are durable.
 */
package io.cleave.core.group;
