package io.cleave.core.coordinator;

import io.cleave.core.protocol.Control.Slice;
import io.cleave.core.protocol.Control.Surveyed;
import io.cleave.core.protocol.Control.TopicLoad;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Child;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** Turns a request and a survey into an intent. A dry run goes through exactly this. */
final class SplitPlanner {
    private final Request.Start request;
    private final Partition parent;
    private final Holdings holdings;
    private final Liveness liveness;
    private final Placement placement;

    SplitPlanner(Request.Start request, Partition parent, Holdings holdings, Liveness liveness, Loads loads) {
        this.request = request;
        this.parent = parent;
        this.holdings = holdings;
        this.liveness = liveness;
        this.placement = new Placement(holdings, liveness, loads);
    }

    Answer.OfSplit plan(Surveyed survey, long wallMillis) {
        CutPlanner cutter = new CutPlanner(parent.range(), survey.slices());
        List<Slice> pieces =
                request instanceof Request.Divide divide ? cutter.pieces(divide.cut()) : List.of(cutter.whole());
        Map<Slice, Incarnation> destinations = destinations(moving(pieces, cutter));
        long id = holdings.table().nextId();
        List<Child> children = new ArrayList<>();
        for (Slice piece : pieces) {
            children.add(new Child(
                    id + 1 + children.size(),
                    piece.range(),
                    destinations.getOrDefault(piece, Incarnation.NONE),
                    Incarnation.NONE,
                    piece.topics(),
                    0,
                    piece.appendsPerSecond()));
        }
        Split split = Splits.intent(id, parent, children, request.terms(), wallMillis);
        List<String> notes = new ArrayList<>();
        oneTopicIsTheHeat(survey, cutter.whole(), pieces.size()).ifPresent(notes::add);
        expectedTime(split).ifPresent(notes::add);
        return new Answer.OfSplit(split, notes);
    }

    private List<Slice> moving(List<Slice> pieces, CutPlanner cutter) {
        if (!(request instanceof Request.Divide divide)) {
            return pieces;
        }
        if (divide.cut() instanceof Cut.Isolating isolating) {
            long hash = TopicNames.hash(isolating.topic());
            return pieces.stream().filter(piece -> piece.range().contains(hash)).toList();
        }
        Slice staying = cutter.staying(pieces);
        return pieces.stream().filter(piece -> !piece.equals(staying)).toList();
    }

    private Map<Slice, Incarnation> destinations(List<Slice> moving) {
        if (request.terms().isMerge()) {
            Incarnation host = holdings.existing(request.terms().mergeWith()).owner();
            return host.equals(parent.owner()) ? Map.of() : Map.of(moving.get(0), named(host.node()));
        }
        Map<Slice, Incarnation> destinations = new HashMap<>();
        if (!request.destinations().isEmpty()) {
            if (request.destinations().size() != moving.size()) {
                throw Refusal.invalid("%d children would move, so name %d destinations, not %d"
                        .formatted(
                                moving.size(),
                                moving.size(),
                                request.destinations().size()));
            }
            moving.forEach(piece ->
                    destinations.put(piece, named(request.destinations().get(destinations.size()))));
            return destinations;
        }
        List<Member> chosen = new ArrayList<>();
        for (Slice piece : moving.stream()
                .sorted(Comparator.comparingDouble(Slice::appendsPerSecond).reversed())
                .toList()) {
            Member member = placement
                    .destination(
                            holdings.memberOf(parent.owner()),
                            chosen,
                            Loads.weight(piece.appendsPerSecond(), piece.topics()))
                    .orElseThrow(
                            () -> Refusal.notYet("no other node can take a partition now; 'cleave status' says why"));
            chosen.add(member);
            destinations.put(piece, member.incarnation());
        }
        return destinations;
    }

    private Incarnation named(int node) {
        Member member = holdings.table().member(node);
        if (member == null) {
            throw Refusal.unknown("there is no node " + node + "; 'cleave node list' shows them");
        }
        if (node == parent.owner().node()) {
            throw Refusal.invalid("node %d already owns partition %d; name another".formatted(node, parent.id()));
        }
        if (member.draining() || !member.live()) {
            throw Refusal.conflict(
                    "node %d is %s; choose another".formatted(node, member.live() ? "draining" : "down"));
        }
        if (!liveness.isFit(member.incarnation())) {
            throw Refusal.notYet("node " + node + " is silent or can't write; 'cleave status' says more");
        }
        return member.incarnation();
    }

    private Optional<String> oneTopicIsTheHeat(Surveyed survey, Slice whole, int ways) {
        if (ways == 1 || (request instanceof Request.Divide divide && divide.cut() instanceof Cut.Isolating)) {
            return Optional.empty();
        }
        return survey.busiest().stream()
                .max(Comparator.comparingDouble(TopicLoad::appendsPerSecond))
                .filter(topic -> topic.appendsPerSecond() > Math.max(1, whole.appendsPerSecond() / ways))
                .map(topic -> String.format(
                        Locale.ROOT,
                        "topic %s alone is %.0f%% of the load, and no cut can divide a topic; --isolate %1$s gives it a partition of its own",
                        topic.topic(),
                        100 * Math.min(1, topic.appendsPerSecond() / whole.appendsPerSecond())));
    }

    /**
     * From the pace, or else from the best of the like splits that ran without one: a slower one may have been held.
     */
    private Optional<String> expectedTime(Split split) {
        int pace = split.terms().topicsPerSecond();
        Optional<Double> seconds = pace > 0
                ? Optional.of((double) split.movingTopics() / pace)
                : holdings.table().splits().stream()
                        .filter(past ->
                                past.phase() == Phase.DONE && past.terms().topicsPerSecond() == 0)
                        .filter(past -> past.movingTopics() > split.movingTopics() / 4)
                        .map(past ->
                                (past.timeline().endedAtMs() - past.timeline().intentAtMs())
                                        / 1000.0
                                        * Math.max(1, (double) split.movingTopics() / past.movingTopics()))
                        .min(Comparator.naturalOrder());
        return seconds.map(time -> String.format(Locale.ROOT, "it should take about %.1f s", time));
    }
}
