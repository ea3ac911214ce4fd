package io.fabricwise.recorder.api;

import io.fabricwise.diagnosis.Browser;
import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.diagnosis.LossSearch;
import io.fabricwise.model.answer.Listing;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.recorder.query.ClusterHistory;
import java.util.Set;
import java.util.TreeMap;

/** The routes that list what was recorded: tuples, config lines, changes and losses. */
final class ListingsApi {
  private final ClusterHistory history;
  private final Diagnoser diagnoser;

  ListingsApi(ClusterHistory history, Diagnoser diagnoser) {
    this.history = history;
    this.diagnoser = diagnoser;
  }

  /** {@code surveys} is for the routes that read every switch. */
  void addTo(Routes browsing, Routes surveys) {
    browsing.get(
        "tuples", Set.of("device", "relation", "key", "since", "until", "limit"), this::tuples);
    browsing.get("lines", Set.of("device", "file", "line", "at"), this::lines);
    browsing.get(
        "changes",
        Set.of("since", "until", "limit"),
        given ->
            new Browser(history).changes(given.time("since"), given.time("until"), given.limit()));
    surveys.get(
        "losses",
        Set.of("since", "until", "limit"),
        given -> lossSearch().losses(given.time("since"), given.time("until"), given.limit()));
    surveys.get(
        "impact",
        Set.of("change", "since", "until", "limit"),
        given ->
            lossSearch()
                .impact(
                    given.required("change"),
                    given.time("since"),
                    given.time("until"),
                    given.limit()));
  }

  private Listing tuples(Parameters given) {
    return new Browser(history)
        .tuples(
            given.device(),
            given.required("relation"),
            new KeyFilter(given.key(), new TreeMap<>()),
            given.time("since"),
            given.time("until"),
            given.limit());
  }

  private Listing lines(Parameters given) {
    return new Browser(history)
        .lines(given.device(), given.required("file"), given.number("line", 1), given.time("at"));
  }

  private LossSearch lossSearch() {
    ClusterHistory.Devices devices = history.devices();
    if (!devices.complete()) {
      throw new Routes.NotNowException("too few nodes answer to list every device");
    }
    return new LossSearch(history, devices.names(), diagnoser, LossSearch.MAX_DEVICE_SECONDS);
  }
}
