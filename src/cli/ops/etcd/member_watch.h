#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "cli/ops/etcd/member.h"
#include "protocol/api.pb.h"

namespace ferry {

// Asks each etcd member for a read every few seconds, so that an operator learns when the farm
// could not survive losing another. A member that serves another cluster than most counts as down.
// Nothing else depends on what it finds. Any thread may call it.
class MemberWatch {
 public:
  // Each is "http://HOST:PORT".
  MemberWatch(const std::vector<std::string>& urls, const etcd::Access& access);

  // Calls back, on any thread, once no member is reported as up that has not served since the call.
  void refresh(std::function<void()> done);
  google::protobuf::RepeatedPtrField<pb::EtcdMemberInfo> report() const;

 private:
  struct Watched {
    EtcdMember member;
    std::optional<std::string> cluster = "";  // Its id, if it serves. Empty until it is asked.
    std::string refusal;
    std::vector<std::shared_ptr<void>> waiters;  // The last copy of each calls back.
  };

  void watch(Watched& watched, const std::stop_token& stop);

  mutable std::mutex mutex_;
  std::condition_variable_any is_wanted_;
  std::vector<Watched> members_;
  std::vector<std::jthread> threads_;
};

}  // namespace ferry
