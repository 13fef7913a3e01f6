#include "protocol/server_table.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "base/sampling/random.h"

namespace ferry {
namespace {

TEST(ServerTable, AWorkerAnyWayBehindEndsWithTheLeadersTable) {
  Random random(1);
  ServerTableLog log;
  std::vector<std::vector<WorkerNumber>> tables = {{}};  // By revision.
  std::vector<WorkerNumber> servers(500, 3);
  while (tables.size() < 200) {
    std::fill_n(servers.begin() + random.below(480), 1 + random.below(20), random.below(9));
    if (log.update(servers, tables.size())) tables.push_back(servers);
  }
  for (uint64_t since = 0; since < tables.size(); ++since) {
    pb::ServerChanges changes;
    log.add_changes(since, changes);
    apply_server_changes(changes, tables[since]);
    EXPECT_EQ(tables[since], servers) << since;
  }
}

TEST(ServerTable, RefusesARunOutsideTheTable) {
  pb::ServerChanges changes;
  changes.set_regions(10);
  changes.add_firsts(8);
  changes.add_lengths(3);
  changes.add_servers(1);
  std::vector<WorkerNumber> servers;
  EXPECT_THROW(apply_server_changes(changes, servers), BadInput);
}

}  // namespace
}  // namespace ferry
