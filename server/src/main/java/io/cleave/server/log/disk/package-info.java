/**
 * What a bookie keeps on its disk. There is no journal: the file that is synced for its acknowledgement is the
 * file that it is read from until it expires. The measurements are in the repository's {@code journal/bookie-files.md}.
 *
 * <p>{@code EntryStore} is the way in. Its {@code Syncer} gathers entries, the {@code Appender} writes them as
 * {@code Frames} to one of the {@code EntryFiles}, and the {@code Index} then learns each one's {@code Place}. The
 * files are the truth. Whatever the index has lost, {@code CatchUp} finds in them again with a {@code Scanner}.
 *
 * <p>The files are written in whole {@code Blocks}, by a {@code BlockWriter}, so that their {@code Access} can pass the
 * page cache by. A {@code Visit} does one request's reading.
 */
package io.cleave.server.log.disk;
