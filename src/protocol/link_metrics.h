#pragma once

#include "net/transport.h"
#include "protocol/control.pb.h"

namespace ferry {

inline pb::LinkMetrics link_metrics(const Transport& transport) {
  const LinkTroubles troubles = transport.troubles();
  pb::LinkMetrics metrics;
  metrics.set_broken_links(troubles.broken_links);
  metrics.set_failed_dials(troubles.failed_dials);
  metrics.set_late_messages(troubles.late_messages);
  return metrics;
}

}  // namespace ferry
