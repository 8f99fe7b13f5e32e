package io.cleave.core.format;

import io.cleave.core.access.Identity;
import io.cleave.core.access.Quota;
import io.cleave.core.access.Right;
import io.cleave.core.access.Scope;
import io.cleave.core.access.Token;
import io.cleave.core.proto.TableProto;

/** A token, to and from {@code table.proto}. */
final class TokenMapper {

    private TokenMapper() {}

    static TableProto.Token toProto(Token token) {
        Scope scope = token.scope();
        Quota quota = token.quota();
        return TableProto.Token.newBuilder()
                .setName(token.name())
                .setRight(toProto(token.right()))
                .setDigest(token.digest())
                .setScope(TableProto.Scope.newBuilder()
                        .addAllRead(scope.read())
                        .addAllWrite(scope.write())
                        .addAllManage(scope.manage())
                        .addAllGroups(scope.groups())
                        .addAllDescribeGroups(scope.describeGroups()))
                .setQuota(TableProto.Quota.newBuilder()
                        .setWriteBytesPerSecond(quota.writeBytesPerSecond())
                        .setReadBytesPerSecond(quota.readBytesPerSecond())
                        .setTopics(quota.topics()))
                .setInFile(token.inFile())
                .setRevoked(token.revoked())
                .addAllIdentities(
                        token.identities().stream().map(TokenMapper::toProto).toList())
                .build();
    }

    static Token fromProto(TableProto.Token proto) {
        TableProto.Scope scope = proto.getScope();
        TableProto.Quota quota = proto.getQuota();
        return new Token(
                proto.getName(),
                fromProto(proto.getRight()),
                proto.getDigest(),
                new Scope(
                        scope.getReadList(),
                        scope.getWriteList(),
                        scope.getManageList(),
                        scope.getGroupsList(),
                        scope.getDescribeGroupsList()),
                new Quota(quota.getWriteBytesPerSecond(), quota.getReadBytesPerSecond(), quota.getTopics()),
                proto.getInFile(),
                proto.getRevoked(),
                proto.getIdentitiesList().stream().map(TokenMapper::fromProto).toList());
    }

    private static TableProto.Identity toProto(Identity identity) {
        TableProto.Identity.Builder proto = TableProto.Identity.newBuilder();
        return switch (identity.kind()) {
            case OAUTH -> proto.setOauth(identity.name()).build();
            case CERTIFICATE -> proto.setCertificate(identity.name()).build();
            case SCRAM -> proto.setScram(identity.name()).build();
        };
    }

    private static Identity fromProto(TableProto.Identity proto) {
        return switch (proto.getKindCase()) {
            case OAUTH -> new Identity(Identity.Kind.OAUTH, proto.getOauth());
            case CERTIFICATE -> new Identity(Identity.Kind.CERTIFICATE, proto.getCertificate());
            case SCRAM -> new Identity(Identity.Kind.SCRAM, proto.getScram());
            case KIND_NOT_SET -> throw new UnknownCaseException("identity");
        };
    }

    private static TableProto.Right toProto(Right right) {
        return switch (right) {
            case CLIENT -> TableProto.Right.RIGHT_CLIENT;
            case VIEWER -> TableProto.Right.RIGHT_VIEWER;
            case OPERATOR -> TableProto.Right.RIGHT_OPERATOR;
        };
    }

    private static Right fromProto(TableProto.Right proto) {
        return switch (proto) {
            case RIGHT_CLIENT -> Right.CLIENT;
            case RIGHT_VIEWER -> Right.VIEWER;
            case RIGHT_OPERATOR -> Right.OPERATOR;
            case RIGHT_UNSPECIFIED, UNRECOGNIZED -> throw new UnknownCaseException("right");
        };
    }
}
