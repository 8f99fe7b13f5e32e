package io.cleave.core.coordinator.state;

import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Table;
import java.util.List;

/**
 * A write that the coordinator wants. Nothing comes of it until it is handed to {@link Coordinator#landed}.
 *
 * @param spelledOut as {@link Table#changesOf} gives them
 * @param after the table that the commit makes
 * @param onLanding what the coordinator then does, such as answering an operator
 */
public record Decision(Commit commit, List<Change> spelledOut, Table after, List<Runnable> onLanding) {}
