/**
 * What joins a Kafka port to a company's identity system: its own certificate for clients, their certificates, and OAuth's tokens.
 * Start at {@link io.cleave.server.identity.Identities}. Each check ends in a {@link io.cleave.core.access.Proof}.
 */
package io.cleave.server.identity;
