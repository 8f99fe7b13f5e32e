package io.cleave.server.kafka.wire;

import io.cleave.core.access.Permission;
import io.cleave.core.access.Scope;
import io.cleave.server.audit.AuditEvent;
import io.cleave.server.security.Principal;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** What a request's token permits, and the audit log of what it did or was refused. */
public final class RequestAccess {
    private final Connection connection;
    private final Api api;

    RequestAccess(Connection connection, Api api) {
        this.connection = connection;
        this.api = api;
    }

    /** The name of the client's token. */
    public String principalName() {
        return connection.principal().name();
    }

    /** What the client's token opens. It is for filtering lists; other requests go through {@link #may}. */
    public Scope scope() {
        return connection.principal().scope();
    }

    public boolean isLimited() {
        return connection.principal().isLimited();
    }

    /** Whether the client may do this with the topic or group. If not, the refusal is in the audit log. */
    public boolean may(Permission permission, @Nullable String name) {
        Principal principal = connection.principal();
        if (!principal.isLimited() || (name != null && principal.scope().permits(permission, name))) {
            return true;
        }
        auditRefusal(String.valueOf(name), refusalOf(permission));
        return false;
    }

    private static Errors refusalOf(Permission permission) {
        if (permission.isForTransactions()) {
            return Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
        }
        return permission.isForGroups() ? Errors.GROUP_AUTHORIZATION_FAILED : Errors.TOPIC_AUTHORIZATION_FAILED;
    }

    /** Records a deletion, or a change of settings, that has or may have taken effect. */
    public void audit(String target, Errors result) {
        audit(AuditEvent.Kind.CHANGE, target, result == Errors.NONE ? "OK" : result.name());
    }

    public void auditRefusal(String target, Errors error) {
        audit(AuditEvent.Kind.REFUSAL, target, error.name());
    }

    private void audit(AuditEvent.Kind kind, String target, String result) {
        Principal principal = connection.principal();
        principal
                .audit()
                .record(new AuditEvent(
                        kind,
                        principal.name(),
                        connection.remoteHost().replace("/", ""),
                        api.key().name,
                        target,
                        result));
    }

    public Principal principal() {
        return connection.principal();
    }

    /** Whether the request may reach its handler. */
    boolean isOpen() {
        return api.access() != Api.Access.UNLIMITED_TOKEN || !isLimited();
    }

    /** For one that may not. It isn't parsed, since Kafka's classes are very slow with repeated names. */
    void refuse(KafkaRequest request) {
        auditRefusal("", Errors.CLUSTER_AUTHORIZATION_FAILED);
        if (api == Api.DESCRIBE_LOG_DIRS && api.speaks(request.version())) {
            request.answer(new DescribeLogDirsResponseData().setErrorCode(Errors.CLUSTER_AUTHORIZATION_FAILED.code()));
        } else {
            request.hangUp(api.key().name + " needs a token that isn't limited");
        }
    }
}
