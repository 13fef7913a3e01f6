#pragma once

#include <atomic>
#include <list>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "net/tls.h"
#include "protocol/api.pb.h"

namespace ferry {

// Asks each etcd member for a read every few seconds, so that an operator learns when the farm
// could not survive losing another. Nothing else depends on what it finds.
class MemberWatch {
 public:
  // Each is "http://HOST:PORT".
  MemberWatch(const std::vector<std::string>& urls, const std::optional<Tls>& tls);

  // Any thread may call this.
  google::protobuf::RepeatedPtrField<pb::EtcdMemberInfo> report() const;

 private:
  struct Watched {
    std::string url;
    std::atomic<bool> up = true;
    std::jthread thread;
  };

  std::list<Watched> members_;
};

}  // namespace ferry
