package io.cleave.core.coordinator.split;

import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.membership.Placement;
import io.cleave.core.coordinator.request.Cut;
import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.request.RefusedException;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.SplitEdits;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.load.Load;
import io.cleave.core.load.NamedLoad;
import io.cleave.core.protocol.Control.Slice;
import io.cleave.core.protocol.Control.Surveyed;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Child;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Turns a request and a survey into an intent. A dry run goes through exactly this. */
public final class SplitPlanner {
    /** A topic with this much of a child's even share often leaves no even cut. */
    private static final double TELLING_SHARE = 0.75;

    private final OperatorRequest.Start request;
    private final Partition parent;
    private final TableIndex index;
    private final FailureDetector failureDetector;
    private final PartitionLoads loads;
    private final Placement placement;

    public SplitPlanner(
            OperatorRequest.Start request,
            Partition parent,
            TableIndex index,
            FailureDetector failureDetector,
            PartitionLoads loads) {
        this.request = request;
        this.parent = parent;
        this.index = index;
        this.failureDetector = failureDetector;
        this.loads = loads;
        this.placement = new Placement(index, failureDetector, loads);
    }

    public OperatorAnswer.OfSplit plan(Surveyed survey, long wallMillis) {
        CutPlanner cutter = new CutPlanner(parent.range(), survey.slices());
        List<Slice> pieces = request instanceof OperatorRequest.Divide divide
                ? cutter.pieces(divide.cut())
                : List.of(cutter.whole());
        Map<Slice, Incarnation> destinations = destinations(moving(pieces, cutter));
        long id = index.table().nextId();
        List<Child> children = new ArrayList<>();
        for (Slice piece : pieces) {
            children.add(new Child(
                    id + 1 + children.size(),
                    piece.range(),
                    destinations.getOrDefault(piece, Incarnation.NONE),
                    Incarnation.NONE,
                    piece.topics(),
                    0,
                    piece.load().appends()));
        }
        Split split = SplitEdits.intent(id, parent, children, request.terms(), wallMillis);
        List<String> notes = new ArrayList<>();
        oneTopicIsTheHeat(survey, cutter.whole(), pieces.size()).ifPresent(notes::add);
        expectedTime(split).ifPresent(notes::add);
        return new OperatorAnswer.OfSplit(
                split, notes, pieces.stream().map(Slice::load).toList(), survey.busiest());
    }

    private List<Slice> moving(List<Slice> pieces, CutPlanner cutter) {
        if (!(request instanceof OperatorRequest.Divide divide)) {
            return pieces;
        }
        if (divide.cut() instanceof Cut.Isolating isolating) {
            long hash = PartitionRef.labelled(isolating.topic()).hash();
            return pieces.stream().filter(piece -> piece.range().contains(hash)).toList();
        }
        Slice staying = namesEveryChild(pieces.size())
                ? pieces.get(request.destinations().indexOf(parent.owner().node()))
                : cutter.staying(pieces);
        return pieces.stream().filter(piece -> !piece.equals(staying)).toList();
    }

    /** That carries out a plan as it was shown, whichever child is the heaviest by now. */
    private boolean namesEveryChild(int children) {
        return request instanceof OperatorRequest.Divide divide
                && divide.cut() instanceof Cut.At
                && request.destinations().size() == children
                && Collections.frequency(request.destinations(), parent.owner().node()) == 1;
    }

    private Map<Slice, Incarnation> destinations(List<Slice> moving) {
        if (request.terms().isMerge()) {
            Incarnation host = index.existing(request.terms().mergeWith()).owner();
            return host.equals(parent.owner()) ? Map.of() : Map.of(moving.get(0), named(host.node(), moving.get(0)));
        }
        Map<Slice, Incarnation> destinations = new HashMap<>();
        List<Integer> wanted = new ArrayList<>(request.destinations());
        if (namesEveryChild(moving.size() + 1)) {
            wanted.remove(Integer.valueOf(parent.owner().node()));
        }
        if (!wanted.isEmpty()) {
            if (wanted.size() != moving.size()) {
                throw RefusedException.invalid("%d children would move, so name %d destinations, not %d"
                        .formatted(
                                moving.size(),
                                moving.size(),
                                request.destinations().size()));
            }
            moving.forEach(piece -> destinations.put(piece, named(wanted.get(destinations.size()), piece)));
            return destinations;
        }
        List<Member> chosen = new ArrayList<>();
        for (Slice piece : moving.stream()
                .sorted(Comparator.comparingDouble((Slice each) -> each.load().total())
                        .reversed())
                .toList()) {
            Member source = index.memberOf(parent.owner());
            Member member = followerFor(piece, chosen)
                    .or(() -> request.terms().requestedBy().equals(Policy.NAME) && !chosen.isEmpty()
                            ? placement.destinationApart(source, chosen, weightOf(piece), heapBytesOf(piece))
                            : placement.destination(source, chosen, weightOf(piece), heapBytesOf(piece)))
                    .orElseThrow(() -> noDestination(piece));
            chosen.add(member);
            destinations.put(piece, member.incarnation());
        }
        return destinations;
    }

    /** Having the topics already is worth half the child's weight. */
    private Optional<Member> followerFor(Slice piece, List<Member> chosen) {
        List<Member> lightestFirst = placement.lightestFirst();
        Optional<Member> follower = lightestFirst.stream()
                .filter(member ->
                        failureDetector.followedBy(member.incarnation()).equals(parent.owner())
                                && !chosen.contains(member)
                                && !placement.isRisky(member)
                                && !failureDetector.isRetiring(member)
                                && placement.hasRoom(member, heapBytesOf(piece))
                                && placement.weightOf(member)
                                        <= placement.weightOf(lightestFirst.get(0)) + weightOf(piece) / 2)
                .findFirst();
        follower.ifPresent(member -> placement.give(member, weightOf(piece), heapBytesOf(piece)));
        return follower;
    }

    private RefusedException noDestination(Slice piece) {
        return placement.lacksMemory(index.memberOf(parent.owner()), heapBytesOf(piece))
                ? RefusedException.conflict(
                        "no other node has memory for %d more topics; split more ways, or add a node"
                                .formatted(piece.topics()))
                : RefusedException.notYet("no other node can take a partition now; 'cleave status' says why");
    }

    private static double weightOf(Slice piece) {
        return PartitionLoads.weight(piece.load().total(), piece.topics());
    }

    private long heapBytesOf(Slice piece) {
        return loads.heapBytes(parent.id(), piece.topics());
    }

    private Incarnation named(int node, Slice piece) {
        Member member = index.table().member(node);
        if (member == null) {
            throw RefusedException.unknown("there is no node " + node + "; 'cleave node list' shows them");
        }
        if (node == parent.owner().node()) {
            throw RefusedException.invalid(
                    "node %d already owns partition %d; name another".formatted(node, parent.id()));
        }
        if (member.draining() || !member.live()) {
            throw RefusedException.conflict(
                    "node %d is %s; choose another".formatted(node, member.live() ? "draining" : "down"));
        }
        if (!failureDetector.isFit(member.incarnation())) {
            throw RefusedException.notYet("node " + node + " is silent or can't write; 'cleave status' says more");
        }
        if (!placement.hasRoom(member, heapBytesOf(piece))) {
            throw RefusedException.conflict(
                    "node %d has no memory for %d more topics; 'cleave node list' shows which nodes have"
                            .formatted(node, piece.topics()));
        }
        placement.give(member, weightOf(piece), heapBytesOf(piece));
        return member.incarnation();
    }

    private Optional<String> oneTopicIsTheHeat(Surveyed survey, Slice whole, int ways) {
        if (ways == 1 || (request instanceof OperatorRequest.Divide divide && divide.cut() instanceof Cut.Isolating)) {
            return Optional.empty();
        }
        return survey.busiest().stream()
                .filter(topic -> !topic.isGroup())
                .flatMap(topic -> Stream.concat(
                        ifDominant(topic, "load", Load::total, whole, ways),
                        ifDominant(topic, "appends", Load::appends, whole, ways)))
                .findFirst();
    }

    private static Stream<String> ifDominant(
            NamedLoad topic, String what, ToDoubleFunction<Load> amount, Slice whole, int ways) {
        double own = amount.applyAsDouble(topic.load());
        double all = amount.applyAsDouble(whole.load());
        return own <= Math.max(1, TELLING_SHARE * all / ways)
                ? Stream.empty()
                : Stream.of(String.format(
                        Locale.ROOT,
                        "topic %s alone is %.0f%% of the %s, and no cut can divide a topic; --isolate %1$s gives it a partition of its own",
                        topic.name(),
                        100 * Math.min(1, own / all),
                        what));
    }

    /**
     * From the pace, or else from the best of the like splits that ran without one: a slower one may have been held.
     */
    private Optional<String> expectedTime(Split split) {
        int pace = split.terms().topicsPerSecond();
        Optional<Double> seconds = pace > 0
                ? Optional.of((double) split.movingTopics() / pace)
                : index.table().splits().stream()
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
