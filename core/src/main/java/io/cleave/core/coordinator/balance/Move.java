package io.cleave.core.coordinator.balance;

import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;

/** A move that the rebalancer has chosen. */
record Move(Partition partition, Member to) {}
