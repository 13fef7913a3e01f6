#pragma once

#include "coordinator/config/options.h"
#include "protocol/api.pb.h"
#include "store/metadata.h"

namespace ferry {

// Lists the coordinators that are running, so that a browser that was given one URL can fail over
// to another. Each coordinator rewrites its own key in etcd every few seconds, and deletes the keys
// that have stopped changing. Nothing else depends on the list. Use it only on the loop.
class CoordinatorRegistry {
 public:
  CoordinatorRegistry(const CoordinatorOptions& options, Runtime& runtime, Metadata& metadata);

  std::vector<std::string> urls() const;

 private:
  struct Signature {
    std::string text;
    Instant first_seen;
  };

  void sign();
  void read(const std::map<std::string, std::string>& entries);

  const std::string key_;
  Runtime& runtime_;
  Metadata& metadata_;
  std::map<std::string, Signature> signatures_;  // By key, which ends with the URL.
  Lifetime lifetime_;
};

}  // namespace ferry
