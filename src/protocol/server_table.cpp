#include "protocol/server_table.h"

#include <algorithm>

#include "base/error.h"

namespace ferry {
namespace {

constexpr size_t kChangesKept = 64;
constexpr uint32_t kMaxRegions = 1 << 22;

// The runs in which `after` differs from `before`, which may be empty.
pb::ServerChanges differences(std::span<const WorkerNumber> before,
                              std::span<const WorkerNumber> after) {
  const auto differs = [&](size_t region) {
    return region >= before.size() || before[region] != after[region];
  };
  pb::ServerChanges changes;
  for (uint32_t first = 0, end = 1; first < after.size(); first = end++) {
    if (!differs(first)) continue;
    while (end < after.size() && after[end] == after[first] && differs(end)) ++end;
    changes.add_firsts(first);
    changes.add_lengths(end - first);
    changes.add_servers(after[first]);
  }
  return changes;
}

}  // namespace

bool ServerTableLog::update(const std::vector<WorkerNumber>& servers, uint64_t revision) {
  if (servers == servers_) return false;
  whole_ = differences({}, servers);
  if (servers_.empty()) {
    changes_known_since_ = revision;
  } else {
    changes_.emplace_back(revision, differences(servers_, servers));
  }
  if (changes_.size() > kChangesKept) {
    changes_known_since_ = changes_.front().first;
    changes_.pop_front();
  }
  servers_ = servers;
  return true;
}

void ServerTableLog::add_changes(uint64_t since, pb::ServerChanges& changes) const {
  changes.set_regions(static_cast<uint32_t>(servers_.size()));
  if (since < changes_known_since_) return changes.MergeFrom(whole_);
  for (const auto& [revision, change] : changes_) {
    if (revision > since) changes.MergeFrom(change);
  }
}

void apply_server_changes(const pb::ServerChanges& changes, std::vector<WorkerNumber>& servers) {
  if (changes.regions() > kMaxRegions) throw BadInput("the table of servers is too long");
  servers.resize(changes.regions(), kNoWorker);
  const int runs =
      std::min({changes.firsts_size(), changes.lengths_size(), changes.servers_size()});
  for (int i = 0; i < runs; ++i) {
    if (uint64_t{changes.firsts(i)} + changes.lengths(i) > servers.size())
      throw BadInput("a run of regions is not in the table of servers");
    std::fill_n(servers.begin() + changes.firsts(i), changes.lengths(i),
                static_cast<WorkerNumber>(changes.servers(i)));
  }
}

}  // namespace ferry
