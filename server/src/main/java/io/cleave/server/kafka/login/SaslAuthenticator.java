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
import io.cleave.server.security.Principal;
import io.cleave.server.util.IntervalLimiter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stands in for a {@link Connection} until the client has logged in, by its certificate or else by SASL, and then leaves the
 * pipeline. A stranger gets a few small requests, and none of the node's budgets.
 */
public final class SaslAuthenticator extends ByteToMessageDecoder {
    private static final Logger LOG = LoggerFactory.getLogger(SaslAuthenticator.class);
    private static final IntervalLimiter COMPLAINTS = new IntervalLimiter(Duration.ofSeconds(10));
    private static final int MAX_REQUEST_BYTES = 4096;
    private static final int MAX_REQUESTS = 5;

    private enum State {
        /** Nothing has come since the TLS handshake. */
        UNSEEN,
        /** The socket isn't read meanwhile, since the client takes itself to be logged in. */
        CHECKING_CERTIFICATE,
        NEW,
        MECHANISM_AGREED,
        /** After a handshake of version 0, the mechanism's messages come as frames without a header. */
        BARE_PROOF_NEXT,
        AWAITING_VERDICT,
        DONE
    }

    private final Logins logins;
    private final AuditLog audit;
    private final Runnable awaitsItsLogin;
    private final BiConsumer<Entry, Optional<Greeted>> authenticated;
    private State state = State.UNSEEN;
    private int requests;
    private @Nullable Exchange exchange;
    private Greeted greeted = Greeted.NOT_AT_ALL;
    private Optional<String> whyNotItsCertificate = Optional.empty();

    /** @param authenticated is also told how the client greeted, if it logged in by SASL. Most don't greet again. */
    public SaslAuthenticator(
            Logins logins,
            AuditLog audit,
            Runnable awaitsItsLogin,
            BiConsumer<Entry, Optional<Greeted>> authenticated) {
        this.awaitsItsLogin = awaitsItsLogin;
        this.logins = logins;
        this.audit = audit;
        this.authenticated = authenticated;
    }

    public Greeted greeting() {
        return greeted;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
        if (state == State.UNSEEN) {
            state = State.NEW;
            certificatesOf(context).ifPresent(chain -> checkCertificate(context, chain));
        }
        if (state == State.DONE || !context.channel().isActive()) {
            in.skipBytes(in.readableBytes());
        } else if (state == State.AWAITING_VERDICT) {
            if (in.readableBytes() > MAX_REQUEST_BYTES) {
                refuse(context, "it sent too much before its token was accepted");
            }
        } else if (state != State.CHECKING_CERTIFICATE && in.readableBytes() >= Integer.BYTES) {
            int length = in.getInt(in.readerIndex());
            int limit = state == State.NEW ? MAX_REQUEST_BYTES : Logins.MAX_MESSAGE_BYTES;
            if (length < 0 || length > limit || requests >= MAX_REQUESTS) {
                refuseAsStranger(context, "it asked too much before showing a token");
            } else if (in.readableBytes() >= Integer.BYTES + length) {
                requests++;
                receive(
                        context,
                        ByteBufUtil.getBytes(in.skipBytes(Integer.BYTES).readSlice(length)));
            }
        }
    }

    /** The decoder would ask for more. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        if (state != State.CHECKING_CERTIFICATE) {
            super.channelReadComplete(context);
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

    private static Optional<X509Certificate[]> certificatesOf(ChannelHandlerContext context) {
        SslHandler tls = context.pipeline().get(SslHandler.class);
        if (tls == null || !tls.engine().getWantClientAuth()) {
            return Optional.empty();
        }
        try {
            return Optional.of((X509Certificate[]) tls.engine().getSession().getPeerCertificates());
        } catch (SSLPeerUnverifiedException hasNone) {
            return Optional.empty();
        }
    }

    /** One that opens nothing is passed over, since many programs show theirs to every server. */
    private void checkCertificate(ChannelHandlerContext context, X509Certificate[] chain) {
        state = State.CHECKING_CERTIFICATE;
        context.channel().config().setAutoRead(false);
        await(
                context,
                logins.byCertificate(chain, context.channel()),
                entry -> {
                    context.channel().config().setAutoRead(true);
                    admit(context, entry, Optional.empty());
                },
                why -> {
                    context.channel().config().setAutoRead(true);
                    whyNotItsCertificate = Optional.of(why);
                    goOn(context, State.NEW);
                });
    }

    private void receive(ChannelHandlerContext context, byte[] bytes) {
        if (state == State.BARE_PROOF_NEXT) {
            verify(
                    context,
                    bytes,
                    step -> context.writeAndFlush(context.alloc()
                            .buffer()
                            .writeInt(step.reply().length)
                            .writeBytes(step.reply())),
                    why -> {});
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
            refuseAsStranger(context, "it sent " + api.name + " before showing a token");
        }
    }

    private void answerWithVersions(ChannelHandlerContext context, RequestHeaderData header, BoundedReader body) {
        ApiVersionsResponseData versions = Api.advertised();
        if (!Api.API_VERSIONS.speaks(header.requestApiVersion())) {
            versions.setErrorCode(Errors.UNSUPPORTED_VERSION.code());
            header.setRequestApiVersion((short) 0);
            answer(context, header, versions);
            return;
        }
        ApiVersionsRequestData asked = new ApiVersionsRequestData(body, header.requestApiVersion());
        greeted = new Greeted(
                asked.clientSoftwareName(), asked.clientSoftwareVersion(), header.requestApiVersion() == 0, 0);
        if (tagIn(asked, Tags.REVOKED_TOKENS).isPresent()) {
            addLines(versions, Tags.REVOKED_TOKENS, logins.authenticator().revokedDigests());
        }
        Optional<byte[]> voucher = tagIn(asked, Tags.SCRAM_VERIFIERS);
        if (voucher.isEmpty() || !logins.authenticator().canJudge()) {
            answer(context, header, versions);
            return;
        }
        State before = state;
        state = State.AWAITING_VERDICT;
        await(
                context,
                logins.authenticator().scramVerifiersFor(new String(voucher.get(), StandardCharsets.UTF_8)),
                lines -> {
                    addLines(versions, Tags.SCRAM_VERIFIERS, lines);
                    answer(context, header, versions);
                    goOn(context, before);
                },
                why -> refuse(context, why));
    }

    private static Optional<byte[]> tagIn(ApiMessage request, int tag) {
        return request.unknownTaggedFields().stream()
                .filter(field -> field.tag() == tag)
                .map(RawTaggedField::data)
                .findFirst();
    }

    private static void addLines(ApiMessage response, int tag, List<String> lines) {
        response.unknownTaggedFields()
                .add(new RawTaggedField(tag, String.join("\n", lines).getBytes(StandardCharsets.UTF_8)));
    }

    private void agree(ChannelHandlerContext context, RequestHeaderData header, String mechanism) {
        if (!logins.canJudge(mechanism)) {
            state = State.DONE;
            context.close();
            return;
        }
        SaslHandshakeResponseData response = new SaslHandshakeResponseData().setMechanisms(logins.mechanisms());
        if (response.mechanisms().contains(mechanism)) {
            exchange = logins.begin(mechanism, context.channel());
            state = header.requestApiVersion() == 0 ? State.BARE_PROOF_NEXT : State.MECHANISM_AGREED;
        } else {
            response.setErrorCode(Errors.UNSUPPORTED_SASL_MECHANISM.code());
        }
        answer(context, header, response);
    }

    private void check(ChannelHandlerContext context, RequestHeaderData header, SaslAuthenticateRequestData request) {
        SaslAuthenticateResponseData response = new SaslAuthenticateResponseData();
        verify(
                context,
                request.authBytes(),
                step -> {
                    step.entry()
                            .flatMap(Entry::proof)
                            .ifPresent(proof -> response.setSessionLifetimeMs(Math.max(1, proof.millisLeft())));
                    step.entry()
                            .filter(entry -> tagIn(request, Tags.SCOPE_DIGEST).isPresent())
                            .ifPresent(entry -> response.unknownTaggedFields()
                                    .add(digestOf(entry.principal().scope())));
                    answer(context, header, response.setAuthBytes(step.reply()));
                },
                why -> answer(
                        context,
                        header,
                        response.setErrorCode(Errors.SASL_AUTHENTICATION_FAILED.code())
                                .setErrorMessage(why)));
    }

    private static RawTaggedField digestOf(Scope scope) {
        return new RawTaggedField(Tags.SCOPE_DIGEST, Principal.digestOf(scope).asBytes());
    }

    private void verify(
            ChannelHandlerContext context, byte[] message, Consumer<Exchange.Step> tell, Consumer<String> tellWhyNot) {
        State before = state;
        state = State.AWAITING_VERDICT;
        await(
                context,
                Objects.requireNonNull(exchange).next(message),
                step -> {
                    if (step.entry().isEmpty()) {
                        greeted = greeted.afterAChallenge();
                        tell.accept(step);
                        goOn(context, before);
                        return;
                    }
                    if (actualReadableBytes() == 0) {
                        awaitsItsLogin.run();
                    }
                    tell.accept(step);
                    admit(context, step.entry().get(), Optional.of(greeted));
                },
                why -> {
                    tellWhyNot.accept(why);
                    auditRefusal(context, why);
                    refuse(context, why);
                });
    }

    /** If there is no telling, the connection is merely closed. */
    private <T> void await(
            ChannelHandlerContext context, CompletableFuture<T> verdict, Consumer<T> then, Consumer<String> ifRefused) {
        var unused = verdict.whenCompleteAsync(
                Bugs.guarded((result, failure) -> {
                    if (state == State.DONE || !context.channel().isActive()) {
                        context.close();
                    } else if (failure == null) {
                        then.accept(result);
                    } else {
                        Logins.refusalIn(failure).ifPresentOrElse(ifRefused, context::close);
                    }
                }),
                context.executor());
    }

    private void admit(ChannelHandlerContext context, Entry entry, Optional<Greeted> bySasl) {
        authenticated.accept(entry, bySasl);
        context.pipeline().remove(this);
    }

    /** With what has come meanwhile. */
    private void goOn(ChannelHandlerContext context, State next) {
        state = next;
        try {
            channelRead(context, Unpooled.EMPTY_BUFFER);
        } catch (Exception e) {
            exceptionCaught(context, e);
        }
    }

    private void refuseAsStranger(ChannelHandlerContext context, String why) {
        whyNotItsCertificate.ifPresent(reason -> auditRefusal(context, reason));
        refuse(context, whyNotItsCertificate.orElse(why));
    }

    private void auditRefusal(ChannelHandlerContext context, String why) {
        String from =
                context.channel().remoteAddress() instanceof InetSocketAddress remote ? remote.getHostString() : "";
        audit.record(new AuditEvent(
                AuditEvent.Kind.REFUSAL,
                AuditLog.ANONYMOUS,
                from,
                ApiKeys.SASL_AUTHENTICATE.name,
                why,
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
