package io.fabricwise.diagnosis.index;

import io.fabricwise.diagnosis.read.Slice;
import io.fabricwise.model.Tuple;
import io.fabricwise.rules.forwarding.Entry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The routes in some consecutive slots of the dictionary.
 *
 * @param actions a number for each slot. A string of them is compared many at a time
 */
record RouteSlice(RouteDictionary dictionary, int first, String actions) implements Slice {
  @Override
  public @Nullable List<Tuple> entries() {
    List<Tuple> routes = new ArrayList<>(actions.length());
    for (int i = 0; i < actions.length(); i++) {
      if (actions.charAt(i) != RouteDictionary.ABSENT) {
        List<Entry> route = dictionary.entry(dictionary.slot(first + i), actions.charAt(i));
        if (route == null) {
          return null;
        }
        routes.add(route.getFirst().tuple());
      }
    }
    return routes;
  }
}
