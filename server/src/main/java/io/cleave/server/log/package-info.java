/**
 * Replicated logs on bookies. The rest of a process uses {@code BookieLogs}, and {@code BookieHost} for its own bookie.
 * Each package below says what its classes do, and uses only those before it:
 *
 * <ol>
 *   <li>{@code wire}: how entries travel to and from bookies.
 *   <li>{@code chain}: which ledgers a log has, and where their copies are.
 *   <li>{@code write}, {@code close} and {@code read}: the three things that are done with a log.
 *   <li>{@code disk} and {@code bookie}: the other end.
 *   <li>{@code upkeep}: repair, scrubbing and expiry.
 * </ol>
 */
package io.cleave.server.log;
