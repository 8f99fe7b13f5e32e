/**
 * What a node or a gateway knows of the connection that a change came on. The item's owner judges the change by that, in
 * {@code core/ordering}. Start at {@link io.cleave.server.kafka.order.Sender}.
 */
package io.cleave.server.kafka.order;
