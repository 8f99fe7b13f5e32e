package io.cleave.core.sim;

import io.cleave.core.access.Admissions;
import io.cleave.core.access.Quota;
import java.util.ArrayList;
import java.util.List;

/** One token's connections at a port, which leave its open ones when the account ends. */
final class SimulatedAccount<C> implements Admissions.Account {
    private final List<C> open;
    private final List<C> own = new ArrayList<>();

    SimulatedAccount(List<C> open) {
        this.open = open;
    }

    void add(C connection) {
        own.add(connection);
        open.add(connection);
    }

    @Override
    public void limitTo(Quota quota) {}

    @Override
    public void end() {
        open.removeAll(own);
    }
}
