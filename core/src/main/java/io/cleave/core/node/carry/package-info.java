/**
 * Copies each record of a carrier into the topic that its key names. Start at {@link
 * io.cleave.core.node.carry.Carriers}, or at {@code docs/internals/carriers.md}.
 */
package io.cleave.core.node.carry;
