/**
 * Cleave's own storage, with a bookie inside each node. Each package uses only those before it:
 *
 * <ol>
 *   <li>{@code wire}: how entries travel to and from bookies.
 *   <li>{@code objects}: ledgers in an object store.
 *   <li>{@code write}, {@code close} and {@code read}: the three things that are done with a log.
 *   <li>{@code disk} and {@code bookie}: the other end.
 *   <li>{@code pace}: how fast background work may go.
 *   <li>{@code repair} and {@code space}: restoring copies, and keeping a disk from filling.
 *   <li>{@code upload}: moving ledgers to the object store.
 * </ol>
 */
package io.cleave.server.log.builtin;
