#include "cli/ops/etcd/member_watch.h"

#include <algorithm>

namespace ferry {
namespace {

constexpr std::chrono::seconds kGap{2};

}  // namespace

MemberWatch::MemberWatch(const std::vector<std::string>& urls, const etcd::Access& access) {
  for (const std::string& url : urls) members_.push_back({EtcdMember::at(url, access)});
  for (Watched& watched : members_)
    threads_.emplace_back([this, &watched](const std::stop_token& stop) { watch(watched, stop); });
}

// The first check waits, because the whole farm may be starting.
void MemberWatch::watch(Watched& watched, const std::stop_token& stop) {
  for (;;) {
    std::vector<std::shared_ptr<void>> waiters;
    std::unique_lock lock(mutex_);
    is_wanted_.wait_for(lock, stop, kGap, [&] { return !watched.waiters.empty(); });
    if (stop.stop_requested()) return;
    waiters.swap(watched.waiters);
    lock.unlock();
    std::string refusal;
    const std::optional<std::string> cluster = watched.member.read_cluster(&refusal);
    lock.lock();
    watched.refusal = std::move(refusal);
    watched.cluster = cluster;
    if (cluster) continue;
    waiters.insert(waiters.end(), watched.waiters.begin(), watched.waiters.end());
    watched.waiters.clear();
  }
}

void MemberWatch::refresh(std::function<void()> done) {
  const std::shared_ptr<void> waiter(nullptr, [done = std::move(done)](void*) { done(); });
  const std::lock_guard lock(mutex_);
  for (Watched& watched : members_) {
    if (watched.cluster) watched.waiters.push_back(waiter);
  }
  is_wanted_.notify_all();
}

google::protobuf::RepeatedPtrField<pb::EtcdMemberInfo> MemberWatch::report() const {
  const std::lock_guard lock(mutex_);
  const auto count_in = [this](const std::string& cluster) {
    return std::ranges::count(members_, cluster, &Watched::cluster);
  };
  const auto serving = std::ranges::count_if(members_, [](const Watched& watched) {
    return watched.cluster && !watched.cluster->empty();
  });
  google::protobuf::RepeatedPtrField<pb::EtcdMemberInfo> members;
  for (const Watched& watched : members_) {
    pb::EtcdMemberInfo& member = *members.Add();
    member.set_url(watched.member.name);
    const std::optional<std::string>& cluster = watched.cluster;
    member.set_up(cluster && (cluster->empty() || 2 * count_in(*cluster) > serving));
    member.set_refusal(watched.refusal);
    member.set_cluster(cluster.value_or(""));
  }
  return members;
}

}  // namespace ferry
