#pragma once

#include <memory>

#include "coordinator/common/reply.h"
#include "coordinator/config/options.h"
#include "protocol/api.pb.h"
#include "protocol/control.pb.h"
#include "store/metadata.h"

namespace ferry {

class Election;
class Endpoint;
class Invariants;
class Leader;
class OverlookedLeader;
class RecentCopies;
class Restorer;
class Rounds;
class StoreReader;
class StoreTrial;
struct Gathering;

// The coordinator role: it stands for election, and runs a Leader while it holds the term. All its
// durable state is in etcd, so it needs no disk. Stop the runtime and its pools before destroying
// it.
class Coordinator {
 public:
  Coordinator(CoordinatorOptions options, Runtime& runtime, Transport& transport,
              Metadata& metadata);
  ~Coordinator();

  // Call it on the loop. It answers exactly once, perhaps before it returns, and within 30 seconds.
  void handle(pb::ApiRequest request, Reply::Answer answer);
  // As StoreTrial::read_probe does. Call it on the loop.
  void read_probe(std::function<void(std::string_view)> done);
  // Checks its leader, if it has one. Call it between the callbacks of the loop.
  void check(Invariants& invariants) const;

 private:
  void hear_orphan(const Address& worker, const pb::Heartbeat& heartbeat);
  void lead(std::map<std::string, std::string> entries);
  pb::ApiResponse describe_self() const;

  CoordinatorOptions options_;
  Runtime& runtime_;
  Metadata& metadata_;
  std::unique_ptr<StoreTrial> store_;
  std::unique_ptr<StoreReader> store_reader_;
  std::unique_ptr<Endpoint> endpoint_;
  std::unique_ptr<Rounds> rounds_;
  std::unique_ptr<Election> election_;
  std::unique_ptr<RecentCopies> recent_;
  std::unique_ptr<Leader> leader_;
  std::unique_ptr<OverlookedLeader> overlooked_;
  std::unique_ptr<Restorer> restorer_;
  // What its last leader gathered from the workers, and the one term in which that is up to date.
  std::unique_ptr<Gathering> gathering_;
  uint64_t term_of_gathering_ = 0;
  PendingReplies pending_{runtime_, "the leader could not get an answer in time"};
  uint64_t elections_won_ = 0;
  // Refusals of a submit are listed from the start, or Prometheus would not see the first as a
  // rise.
  std::map<std::pair<pb::ApiRequest::RequestCase, pb::ApiResponse::Status>, uint64_t> answered_{
      {{pb::ApiRequest::kSubmit, pb::ApiResponse::REFUSED_FOR_NOW}, 0}};
};

}  // namespace ferry
