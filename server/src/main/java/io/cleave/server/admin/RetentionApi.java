package io.cleave.server.admin;

import com.google.common.collect.Maps;
import io.cleave.core.Units;
import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.state.Overview;
import io.cleave.core.log.DiskUsage;
import io.cleave.core.table.Member;
import io.cleave.core.table.Retention;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.Json;
import io.cleave.server.admin.api.RetentionOrder;
import io.cleave.server.admin.api.RetentionView;
import io.cleave.server.admin.http.HttpCall;
import io.cleave.server.log.retention.ExpiryForecast;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Shows and changes the retention. A change that deletes records says which, and is refused unless it is confirmed. */
final class RetentionApi {
    private final LeaseHolder leaseHolder;

    RetentionApi(LeaseHolder leaseHolder) {
        this.leaseHolder = leaseHolder;
    }

    RetentionView show() {
        Overview overview = leaseHolder.overview();
        return view(overview, overview.table().retention(), List.of());
    }

    /** The coordinator checks for confirmation too, since the retention may change while this is at work. */
    RetentionView set(HttpCall call) {
        RetentionOrder order = Json.read(call.body(), RetentionOrder.class);
        var request = new OperatorRequest.SetRetention(
                order.ageMs(),
                order.maxBytes(),
                order.reclaimAfterMs(),
                order.confirm(),
                order.withoutAbsentOwners(),
                call.caller());
        Overview overview = leaseHolder.overview();
        Retention wanted = request.applyTo(overview.table().retention());
        if (!wanted.isValid()) {
            throw AdminException.invalid(Retention.RULE);
        }
        if (wanted.limitsSize() && !overview.table().logEngine().supportsSizeLimit()) {
            throw AdminException.invalid(
                    "a size limit applies to the nodes' disks, and with log.engine=%s those hold no records"
                            .formatted(overview.table().logEngine().key()));
        }
        if (order.dryRun()) {
            return view(overview, wanted, deletions(overview, wanted));
        }
        if (!order.confirm() && wanted.needsConfirmingIn(overview.table())) {
            throw new AdminException(
                    409,
                    "unconfirmed",
                    String.join(" ", deletions(overview, wanted))
                            + " Nothing was changed. To go ahead, repeat the request with \"confirm\": true.");
        }
        return view(overview, ((OperatorAnswer.OfRetention) leaseHolder.ask(request, call)).retention(), List.of());
    }

    private List<String> deletions(Overview overview, Retention wanted) {
        Retention current = overview.table().retention();
        List<String> sentences = new ArrayList<>();
        if (wanted.ageMs() < current.ageMs()) {
            long stored = recordBytes(overview).sum();
            ExpiryForecast forecast = leaseHolder.forecastExpiry(wanted.age());
            sentences.add("Records older than %s would be deleted from every topic, where they are now kept for %s."
                    .formatted(Units.duration(wanted.age()), Units.duration(current.age())));
            if (overview.table().logRetention().ageMs() < current.ageMs()) {
                sentences.add(
                        "Old records have been rewritten into young ledgers, so more may go than these figures say.");
            }
            sentences.add("Up to %d of %d ledgers are that old already."
                    .formatted(forecast.oldLedgers(), forecast.ledgers()));
            sentences.add("They hold about %.0f%% of all entries.".formatted(100 * forecast.share()));
            // No chain has a ledger's bytes. Where the nodes hold no records, a size of nothing would look harmless.
            if (forecast.oldLedgers() > 0 && stored > 0) {
                sentences.add("Entries differ greatly in size, so that can be nearly all of the %s on the disks."
                        .formatted(Units.bytes(stored)));
            }
            if (forecast.oldestMs() > 0) {
                sentences.add("The oldest records are at least %s old."
                        .formatted(Units.duration(Duration.ofMillis(forecast.oldestMs()))));
            }
        }
        if (wanted.limitsSizeMoreThan(current)) {
            sentences.add(
                    "Whenever a node holds more than %s, the oldest records would be deleted, however young they are."
                            .formatted(Units.bytes(wanted.maxBytes())));
            sentences.addAll(SizeForecast.describe(reportedBytes(overview), leaseHolder.extents(), wanted));
            List<Integer> away = awayAndNotDrained(overview);
            if (!away.isEmpty()) {
                sentences.add(
                        "If one of the nodes %s comes back with a full disk, its old copies count too, and more may go."
                                .formatted(away));
            }
        }
        sentences.addAll(KeptForecast.describe(overview.table(), wanted));
        return sentences;
    }

    private static List<Integer> awayAndNotDrained(Overview overview) {
        Map<Integer, Long> reported = reportedBytes(overview);
        return overview.table().members().stream()
                .filter(member -> !member.draining() && !(member.live() && reported.containsKey(member.id())))
                .map(Member::id)
                .toList();
    }

    private static Map<Integer, Long> reportedBytes(Overview overview) {
        Map<Integer, DiskUsage> disks =
                Maps.transformValues(overview.nodes(), node -> node.storage().disk());
        return Map.copyOf(Maps.transformValues(
                Maps.filterValues(disks, disk -> !disk.equals(DiskUsage.UNKNOWN)), DiskUsage::recordBytes));
    }

    private static LongStream recordBytes(Overview overview) {
        return overview.nodes().values().stream()
                .mapToLong(node -> node.storage().disk().recordBytes());
    }

    private static RetentionView view(Overview overview, Retention retention, List<String> deletes) {
        return new RetentionView(
                retention.ageMs(),
                retention.maxBytes(),
                retention.reclaimAfterMs(),
                retention.ofLogs(overview.table().rounds().earlyAgeMs()).ageMs(),
                overview.expiry().keptBytes(),
                overview.expiry().hasObjectStore(),
                deletes);
    }
}
