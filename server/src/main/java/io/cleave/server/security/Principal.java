package io.cleave.server.security;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.cleave.core.access.Scope;
import io.cleave.server.audit.AuditLog;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Who is behind some Kafka connections: what they may do, how fast, and until when. Thread-safe. */
public final class Principal {
    private final String name;
    private final Scope scope;
    private final boolean limited;
    private final AuditLog audit;
    private final Set<Runnable> connections = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Throttles throttles;
    private volatile boolean limitedElsewhere;
    private volatile boolean ended;

    public Principal(String name, Scope scope, AuditLog audit) {
        this.name = name;
        this.scope = scope;
        this.audit = audit;
        limited = !scope.isEverything();
    }

    /** Every client of a cluster without security. */
    public static Principal anonymous(AuditLog audit) {
        return new Principal(AuditLog.ANONYMOUS, Scope.EVERYTHING, audit);
    }

    public String name() {
        return name;
    }

    public boolean isAnonymous() {
        return name.equals(AuditLog.ANONYMOUS);
    }

    public Scope scope() {
        return scope;
    }

    public boolean isLimited() {
        return limited;
    }

    public AuditLog audit() {
        return audit;
    }

    /** Null unless it has a quota on bytes. */
    public @Nullable Throttles throttles() {
        return throttles;
    }

    public void setThrottles(@Nullable Throttles current) {
        throttles = current;
    }

    /** For what copies of its records take beyond the records as it sent them. */
    public void chargeWritten(int bytes) {
        Throttles current = throttles;
        if (current != null) {
            current.writes().charge(bytes);
        }
    }

    /** For work that is out of proportion to its request's size. The response then says how long the client must wait. */
    public void chargeAsIf(int bytes) {
        Throttles current = throttles;
        if (current != null) {
            current.others().charge(bytes);
        }
    }

    /** For what a request about a group has put into the log. */
    public void chargeGroupWrite(int bytes) {
        Throttles current = throttles;
        if (current != null) {
            current.groupWrites().charge(bytes);
        }
    }

    /** For what a commit has put into the log. Returns the nanoseconds until that is paid for. */
    public long chargeCommitWrite(int bytes) {
        Throttles current = throttles;
        return current == null ? 0 : current.commitWrites().charge(bytes);
    }

    /** For what a change to a topic has put into a log. Returns the nanoseconds until that is paid for. */
    public long chargeTopicWrite(int bytes) {
        Throttles current = throttles;
        return current == null ? 0 : current.topicWrites().charge(bytes);
    }

    /** All that a node tells a gateway of a token's scope. */
    public static HashCode digestOf(Scope scope) {
        return Hashing.sha256().hashString(scope.describe(), StandardCharsets.UTF_8);
    }

    /** For a gateway, which leaves the checking of names to the nodes. */
    public void hasScopeAtNodes(String digest) {
        limitedElsewhere = !digest.equals(digestOf(Scope.EVERYTHING).toString());
    }

    /** A token with a scope or a quota on bytes must leave as many connections free as it has, so it can't lock others out. */
    public boolean mayConnect(int freeAfterwards) {
        return (!limited && !limitedElsewhere && throttles == null) || connections.size() < freeAfterwards;
    }

    /** Has {@code close} called when this principal ends, or now if it has. */
    public void connected(Runnable close) {
        connections.add(close);
        if (ended) {
            close.run();
        }
    }

    public void disconnected(Runnable close) {
        connections.remove(close);
    }

    /** Closes its connections, and with them their fetch sessions. Their clients must log in again. */
    public void end() {
        ended = true;
        connections.forEach(Runnable::run);
    }
}
