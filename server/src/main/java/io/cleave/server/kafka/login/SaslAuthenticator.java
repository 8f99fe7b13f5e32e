package io.cleave.server.kafka.login;

import io.cleave.common.Tags;
import io.cleave.core.Bugs;
import io.cleave.core.access.Scope;
import io.cleave.server.audit.AuditEvent;
import io.cleave.server.audit.AuditLog;
import io.cleave.server.kafka.clients.ClientKind.Greeted;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.BoundedReader;
import io.cleave.server.kafka.wire.Connection;
import io.cleave.server.kafka.wire.Responses;
import io.cleave.server.net.PendingChannels;
import io.cleave.server.security.Authenticator;
import io.cleave.server.security.Principal;
import io.cleave.server.util.IntervalLimiter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stands in for a {@link Connection} until the client has shown a token by SASL PLAIN, and then leaves the pipeline. A
 * stranger gets a few small requests, and none of the node's budgets.
 */
public final class SaslAuthenticator extends ByteToMessageDecoder {
    private static final Logger LOG = LoggerFactory.getLogger(SaslAuthenticator.class);
    private static final IntervalLimiter COMPLAINTS = new IntervalLimiter(Duration.ofSeconds(10));
    private static final AttributeKey<Greeted> GREETED = AttributeKey.valueOf("client greeting");
    private static final String PLAIN = "PLAIN";
    private static final int MAX_REQUEST_BYTES = 4096;
    private static final int MAX_REQUESTS = 5;
    private static final short NEWEST_HANDSHAKE = 1;
    private static final short NEWEST_AUTHENTICATE = 2;

    private enum State {
        NEW,
        MECHANISM_AGREED,
        /** After a handshake of version 0, the proof comes as a frame without a header. */
        BARE_PROOF_NEXT,
        AWAITING_VERDICT,
        DONE
    }

    private final Authenticator authenticator;
    private final AuditLog audit;
    private final Runnable awaitsItsLogin;
    private final BiConsumer<String, Principal> authenticated;
    private State state = State.NEW;
    private int requests;

    /** @param authenticated is given the client's token */
    public SaslAuthenticator(
            Authenticator authenticator,
            AuditLog audit,
            Runnable awaitsItsLogin,
            BiConsumer<String, Principal> authenticated) {
        this.awaitsItsLogin = awaitsItsLogin;
        this.authenticator = authenticator;
        this.audit = audit;
        this.authenticated = authenticated;
    }

    /** How the client greeted before it showed its token. Most don't greet again. */
    public static Greeted greetingOf(Channel channel) {
        return Objects.requireNonNullElse(channel.attr(GREETED).get(), Greeted.NOT_AT_ALL);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
        if (state == State.DONE || !context.channel().isActive()) {
            in.skipBytes(in.readableBytes());
        } else if (state == State.AWAITING_VERDICT) {
            if (in.readableBytes() > MAX_REQUEST_BYTES) {
                refuse(context, "it sent too much before its token was accepted");
            }
        } else if (in.readableBytes() >= Integer.BYTES) {
            int length = in.getInt(in.readerIndex());
            if (length < 0 || length > MAX_REQUEST_BYTES || requests >= MAX_REQUESTS) {
                refuse(context, "it asked too much before showing a token");
            } else if (in.readableBytes() >= Integer.BYTES + length) {
                requests++;
                receive(
                        context,
                        ByteBufUtil.getBytes(in.skipBytes(Integer.BYTES).readSlice(length)));
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof SocketException) {
            // The client has hung up, as one does that is closed while it connects.
            state = State.DONE;
            context.close();
            return;
        }
        // Only the kind of failure, since the messages of some quote what was sent, which may be a token.
        Throwable root = Objects.requireNonNullElse(cause.getCause(), cause);
        refuse(context, root.getClass().getSimpleName() + "; this port takes SASL_SSL only");
    }

    private void receive(ChannelHandlerContext context, byte[] bytes) {
        if (state == State.BARE_PROOF_NEXT) {
            verify(context, bytes, principal -> {
                if (principal.isPresent()) {
                    context.writeAndFlush(context.alloc().buffer().writeInt(0));
                }
            });
            return;
        }
        ByteBuffer frame = ByteBuffer.wrap(bytes);
        ApiKeys api = ApiKeys.forId(frame.getShort(0));
        short version = frame.getShort(2);
        BoundedReader reader = new BoundedReader(frame);
        RequestHeaderData header = new RequestHeaderData(reader, api.requestHeaderVersion(version));
        if (api == ApiKeys.API_VERSIONS) {
            answerWithVersions(context, header, reader);
        } else if (api == ApiKeys.SASL_HANDSHAKE && state == State.NEW) {
            agree(context, header, new SaslHandshakeRequestData(reader, version).mechanism());
        } else if (api == ApiKeys.SASL_AUTHENTICATE && state == State.MECHANISM_AGREED) {
            check(context, header, new SaslAuthenticateRequestData(reader, version));
        } else {
            refuse(context, "it sent " + api.name + " before showing a token");
        }
    }

    private void answerWithVersions(ChannelHandlerContext context, RequestHeaderData header, BoundedReader body) {
        ApiVersionsResponseData versions = Api.advertised();
        versions.apiKeys()
                .add(new ApiVersion().setApiKey(ApiKeys.SASL_HANDSHAKE.id).setMaxVersion(NEWEST_HANDSHAKE));
        versions.apiKeys()
                .add(new ApiVersion().setApiKey(ApiKeys.SASL_AUTHENTICATE.id).setMaxVersion(NEWEST_AUTHENTICATE));
        if (!Api.API_VERSIONS.speaks(header.requestApiVersion())) {
            versions.setErrorCode(Errors.UNSUPPORTED_VERSION.code());
            header.setRequestApiVersion((short) 0);
            answer(context, header, versions);
            return;
        }
        ApiVersionsRequestData asked = new ApiVersionsRequestData(body, header.requestApiVersion());
        context.channel()
                .attr(GREETED)
                .set(new Greeted(
                        asked.clientSoftwareName(), asked.clientSoftwareVersion(), header.requestApiVersion() == 0));
        if (asked.unknownTaggedFields().stream().anyMatch(field -> field.tag() == Tags.REVOKED_TOKENS)) {
            byte[] digests = String.join("\n", authenticator.revokedDigests()).getBytes(StandardCharsets.UTF_8);
            versions.unknownTaggedFields().add(new RawTaggedField(Tags.REVOKED_TOKENS, digests));
        }
        answer(context, header, versions);
    }

    private void agree(ChannelHandlerContext context, RequestHeaderData header, String mechanism) {
        if (!authenticator.canJudge()) {
            state = State.DONE;
            context.close();
            return;
        }
        SaslHandshakeResponseData response = new SaslHandshakeResponseData().setMechanisms(List.of(PLAIN));
        if (mechanism.equals(PLAIN)) {
            state = header.requestApiVersion() == 0 ? State.BARE_PROOF_NEXT : State.MECHANISM_AGREED;
        } else {
            response.setErrorCode(Errors.UNSUPPORTED_SASL_MECHANISM.code());
        }
        answer(context, header, response);
    }

    private void check(ChannelHandlerContext context, RequestHeaderData header, SaslAuthenticateRequestData request) {
        verify(context, request.authBytes(), principal -> {
            SaslAuthenticateResponseData response = new SaslAuthenticateResponseData();
            if (principal.isEmpty()) {
                response.setErrorCode(Errors.SASL_AUTHENTICATION_FAILED.code())
                        .setErrorMessage("the password is not a client token of this cluster");
            } else if (request.unknownTaggedFields().stream().anyMatch(field -> field.tag() == Tags.SCOPE_DIGEST)) {
                response.unknownTaggedFields().add(digestOf(principal.get().scope()));
            }
            answer(context, header, response);
        });
    }

    private static RawTaggedField digestOf(Scope scope) {
        return new RawTaggedField(Tags.SCOPE_DIGEST, Principal.digestOf(scope).asBytes());
    }

    /** PLAIN sends two names and a password, with zeros between. The token says who calls, so the names don't count. */
    private void verify(ChannelHandlerContext context, byte[] plain, Consumer<Optional<Principal>> tellClient) {
        state = State.AWAITING_VERDICT;
        String[] parts = new String(plain, StandardCharsets.UTF_8).split("\0", -1);
        CompletableFuture<Optional<Principal>> verdict = parts.length == 3
                ? authenticator.authenticate(parts[2], PendingChannels.sourceOf(context.channel()))
                : CompletableFuture.completedFuture(Optional.empty());
        context.channel().closeFuture().addListener(closed -> verdict.cancel(false));
        var unused = verdict.whenCompleteAsync(
                Bugs.guarded((principal, failure) -> {
                    if (failure != null
                            || state == State.DONE
                            || !context.channel().isActive()) {
                        context.close();
                        return;
                    }
                    if (actualReadableBytes() == 0) {
                        awaitsItsLogin.run();
                    }
                    tellClient.accept(principal);
                    if (principal.isPresent()) {
                        authenticated.accept(parts[2], principal.get());
                        context.pipeline().remove(this);
                    } else {
                        auditRefusal(context);
                        refuse(context, "its token is not a client's");
                    }
                }),
                context.executor());
    }

    private void auditRefusal(ChannelHandlerContext context) {
        String from =
                context.channel().remoteAddress() instanceof InetSocketAddress remote ? remote.getHostString() : "";
        audit.record(new AuditEvent(
                AuditEvent.Kind.REFUSAL,
                AuditLog.ANONYMOUS,
                from,
                ApiKeys.SASL_AUTHENTICATE.name,
                "",
                Errors.SASL_AUTHENTICATION_FAILED.name()));
    }

    private void refuse(ChannelHandlerContext context, String why) {
        if (state != State.DONE && COMPLAINTS.isDue()) {
            LOG.warn("refused the client at {}: {}", context.channel().remoteAddress(), why);
        }
        state = State.DONE;
        context.close();
    }

    private static void answer(ChannelHandlerContext context, RequestHeaderData header, ApiMessage response) {
        context.writeAndFlush(Responses.encode(
                        context.alloc()::ioBuffer, header.correlationId(), response, header.requestApiVersion()))
                .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
}
