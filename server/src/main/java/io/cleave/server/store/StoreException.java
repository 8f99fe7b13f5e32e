package io.cleave.server.store;

import com.google.common.base.Throwables;
import org.apache.zookeeper.KeeperException;

/** The store gave no usable answer. A write that ends this way may have landed, or may land later. */
public class StoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    protected StoreException(String message) {
        super(message);
    }

    StoreException(Throwable cause) {
        super("the store is out of reach: " + cause.getMessage(), cause);
    }

    boolean isForWantOfAConnection() {
        return Throwables.getCausalChain(this).stream()
                .anyMatch(cause -> cause instanceof KeeperException.ConnectionLossException
                        || cause instanceof KeeperException.SessionExpiredException);
    }

    /** Whether the store answered, but what was asked for was written with other keys. */
    public boolean isForWantOfRights() {
        return getCause() instanceof KeeperException.NoAuthException;
    }
}
