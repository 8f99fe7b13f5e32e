/**
 * What both ends of a connection to a bookie share. {@code Bookies} carries entries in an {@code Envelope}, over a
 * {@code CheckedBookieClient} and within a {@code LogResources}. It asks for what {@code EntryIds} names, and gets an
 * {@code BookieAnswer}. A log's own writer has a shorter way: its {@code AddLinks} send {@code CompactAdds}.
 */
package io.cleave.server.log.builtin.wire;
