#pragma once

#include "coordinator/config/options.h"
#include "protocol/api.pb.h"
#include "store/metadata.h"

namespace ferry {

// Which coordinators are running, so that a browser that was given one URL has somewhere to go when
// that one dies. Each signs a list in etcd every few seconds, and strikes off those that have
// stopped. Nothing else rests on it. Used on the loop.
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
