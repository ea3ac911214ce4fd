package io.fabricwise.recorder.api;

import com.google.common.base.Suppliers;
import com.google.common.collect.ForwardingList;
import io.fabricwise.recorder.query.ClusterHistory;
import java.util.List;
import java.util.function.Supplier;

/**
 * The names of all devices, or else status 503. The census is taken at the first look, so that a
 * question which needs none is answered without it.
 */
final class EveryDevice extends ForwardingList<String> {
  private final Supplier<ClusterHistory.Devices> census;

  EveryDevice(Supplier<ClusterHistory.Devices> census) {
    this.census = Suppliers.memoize(census::get);
  }

  @Override
  protected List<String> delegate() {
    if (!census.get().complete()) {
      throw new Routes.NotNowException("too few nodes answer to list every device");
    }
    return census.get().names();
  }
}
