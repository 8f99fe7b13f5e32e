package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.access.Identity;
import io.cleave.core.access.Identity.Kind;
import io.cleave.core.access.IdentityEdit;
import io.cleave.core.access.Quota;
import io.cleave.core.access.Right;
import io.cleave.core.access.Scope;
import io.cleave.core.access.Token;
import io.cleave.core.coordinator.request.Basis;
import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.request.OperatorRequest.AddToken;
import io.cleave.core.coordinator.request.OperatorRequest.LimitToken;
import io.cleave.core.table.FormatLevel;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Who the lease holder lets use a token without its secret. */
class TokenIdentitiesTest {
    private static final Identity BILLING = new Identity(Kind.OAUTH, "billing");
    private static final Token FIRST = token("first", Right.CLIENT, 1);
    private static final Token SECOND = token("second", Right.CLIENT, 2);

    private final ScriptedCluster stage = new ScriptedCluster();

    @Test
    void identitiesWaitForTheirFormatLevel() {
        assertThat(ask(new AddToken(FIRST.with(allowing(BILLING)), "ada")))
                .asString()
                .contains("format level 8");
        assertThat(stage.table.tokens()).isEmpty();
    }

    @Test
    void anIdentityBelongsToOneClientTokenAtATime() {
        raiseLevel();
        ask(new AddToken(FIRST.with(allowing(BILLING)), "ada"));
        ask(new AddToken(SECOND, "ada"));

        assertThat(ask(edit(SECOND, allowing(BILLING)))).asString().contains("'first' allows");
        Token operator = token("operator", Right.OPERATOR, 3).with(allowing(new Identity(Kind.OAUTH, "ada")));
        assertThat(ask(new AddToken(operator, "ada"))).asString().contains("only a client token");
        ask(new OperatorRequest.RevokeToken(FIRST, List.of(), "ada"));
        assertThat(ask(edit(SECOND, allowing(BILLING))))
                .isEqualTo(new OperatorAnswer.OfToken(SECOND.with(allowing(BILLING))));
    }

    @Test
    void aLateCopyOfAnOrderDoesNotAllowAnIdentityAgain() {
        raiseLevel();
        ask(new AddToken(FIRST, "ada"));
        Basis early = stage.basis(edit(FIRST, allowing(BILLING)));
        stage.ask(edit(FIRST, allowing(BILLING)), early);
        ask(edit(FIRST, new IdentityEdit(List.of(), List.of(BILLING))));

        assertThat(stage.ask(edit(FIRST, allowing(BILLING)), early)).isInstanceOf(OperatorAnswer.Refused.class);
        assertThat(stage.table.tokens()).containsExactly(FIRST);
    }

    @Test
    void aTokenHasOneVerifierAtMost_andNeverShowsIt() {
        Identity next = new Identity(Kind.SCRAM, "next");
        Token token = FIRST.with(allowing(new Identity(Kind.SCRAM, "earlier"))).with(allowing(next));

        assertThat(token.identities()).containsExactly(next);
        assertThat(token).asString().doesNotContain("next");
        assertThat(token.with(new IdentityEdit(List.of(), List.of(new Identity(Kind.SCRAM, "")))))
                .isEqualTo(FIRST);
    }

    private void raiseLevel() {
        assertThat(ask(new OperatorRequest.RaiseFormatLevel(FormatLevel.EIGHTH, "ada")))
                .isNotInstanceOf(OperatorAnswer.Refused.class);
    }

    private OperatorAnswer ask(OperatorRequest request) {
        return stage.ask(request, stage.basis(request));
    }

    private static LimitToken edit(Token token, IdentityEdit edit) {
        return new LimitToken(token, null, null, null, null, edit, "ada");
    }

    private static IdentityEdit allowing(Identity identity) {
        return new IdentityEdit(List.of(identity), List.of());
    }

    private static Token token(String name, Right right, int secret) {
        return new Token(name, right, "%064x".formatted(secret), Scope.NOTHING, Quota.NONE, false, false);
    }
}
