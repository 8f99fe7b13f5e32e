package io.cleave.server.admin;

import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Family;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.FamilyRemoval;
import io.cleave.server.admin.api.FamilyView;
import io.cleave.server.admin.api.Json;
import io.cleave.server.admin.http.HttpCall;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Shows, declares and removes families of topics. Every answer lists all of them. */
final class FamilyApi {
    private final LeaseHolder leaseHolder;

    FamilyApi(LeaseHolder leaseHolder) {
        this.leaseHolder = leaseHolder;
    }

    List<FamilyView> list() {
        return views(leaseHolder.overview().table().families());
    }

    List<FamilyView> add(HttpCall call) {
        FamilyView order = Json.read(call.body(), FamilyView.class);
        return ask(
                new OperatorRequest.AddFamily(new Family(legal(order.prefix()), order.unlisted()), call.caller()),
                call);
    }

    List<FamilyView> remove(HttpCall call) {
        String prefix = legal(Json.read(call.body(), FamilyRemoval.class).prefix());
        return ask(new OperatorRequest.RemoveFamily(prefix, call.caller()), call);
    }

    private List<FamilyView> ask(OperatorRequest request, HttpCall call) {
        return views(((OperatorAnswer.OfFamilies) leaseHolder.ask(request, call)).families());
    }

    private static String legal(@Nullable String prefix) {
        if (prefix == null || !TopicNames.isLegal(prefix)) {
            throw AdminException.invalid("give 'prefix', which must be the start of a topic's name, and not empty");
        }
        return prefix;
    }

    private static List<FamilyView> views(List<Family> families) {
        return families.stream()
                .map(family -> new FamilyView(family.prefix(), family.unlisted()))
                .toList();
    }
}
