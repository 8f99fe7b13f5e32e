/**
 * What both ends of a connection to a bookie share. {@code Bookies} carries entries in an {@code Envelope}, under
 * {@code BookieTls} and within a {@code Budget}. It asks for what {@code EntryIds} names, and gets an {@code Answer}.
 */
package io.cleave.server.log.wire;
