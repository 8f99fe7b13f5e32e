package io.cleave.core.table;

import io.cleave.core.ring.Address;

/** The coordinator that took the lease last, and the fence that this gave it. */
public record Leader(long fence, String name, Address peer, Address admin) {}
